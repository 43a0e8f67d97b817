# Rows that were appended in another encoding became garbled text

**Found.** A model tester of the clients appended UTF-8 rows to a UTF-16 agents file. They became ideographs in its last cell.

**Cause.** Any two ASCII bytes are a valid UTF-16 character.

**Fix.** The end of the file is checked for rows in the other encoding. Every UTF-16 line break has a zero byte, so a file that
ends with one is never refused.

**Rejected on paper.** Looking for the byte of a line feed alone would refuse common Chinese characters, which contain it.

**Remaining.** A model tester of the fixes found valid files without a final line break whose last characters also spell a UTF-8 row. They are
refused, as `TestUTF16TextThatAlsoSpellsAUTF8RowIsAccepted` shows.

**Tests.** `TestRowsThatWereAppendedInAnotherEncodingAreRefused` and `TestAgentsFileInTwoEncodingsIsRefused`.

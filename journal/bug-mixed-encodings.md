# Rows that were appended in another encoding became garbled text

**Found.** A model tester of the clients appended UTF-8 rows to a UTF-16 agents file. They became ideographs in its last cell.

**Cause.** Any two ASCII bytes are a valid UTF-16 character.

**Fix.** The end of the file is checked for rows in the other encoding. Every UTF-16 line break has a zero byte, so a file that
ends with one is never refused.

**Rejected on paper.** Looking for the byte of a line feed alone would refuse common Chinese characters, which contain it.

**Regression.** A model tester of the fixes found valid files without a final line break that were refused, because their last characters have the bytes of
a line feed and any delimiter. If the file is valid UTF-16, those bytes must now spell a complete row, with the file's own delimiter and as many cells as its header.
Counting only after the first line feed missed a row before a blank line, as another model tester found.

**A missed row.** A model tester of the clients appended a row to a file that ended in 上阳, and lost that agent. The check took the first byte of 上 for the
line feed, and found no valid UTF-8 after it. It now tries each character boundary, and refuses every UTF-16 file of odd length.

**Remaining.** In a file of one column, an appended row of even length without a final line break is also valid UTF-16, and no delimiter tells the two apart.
Of 1,874 random mixed files, 68 are accepted, down from 150. All have one column, and some are UTF-8 files with a UTF-16 row.
`TestUTF8RowThatSpellsUTF16TextIsRefusedInAFileOfOneColumn` is expected to fail.
So is `TestUTF16RowThatSpellsUTF8TextIsRefusedInAFileOfOneColumn`. Its zero bytes would reveal that row, but no fix was tried.

A file whose last characters spell a complete row, such as two columns that end in 上本町, is byte for byte a file with an appended row. It is refused, with
the advice to end it with a line break. `TestUTF16TextThatSpellsACompleteUTF8RowIsAccepted` is expected to fail.

**Tests.** `TestRowsThatWereAppendedInAnotherEncodingAreRefused`, `TestUTF16TextThatAlsoSpellsAUTF8RowIsAccepted` and `TestAgentsFileInTwoEncodingsIsRefused`.

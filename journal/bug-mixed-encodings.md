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

**One column.** An appended row of even length without a final line break is also valid UTF-16, and no delimiter tells the two apart. Such a file is
now refused if all that follows its last Latin character or line break is UTF-8 text, or if a UTF-8 line break and a longer row follow any character.
A UTF-8 file of one column is refused if it has a byte below 9, as every UTF-16 letter from Latin to Arabic does. Each cell counts 2,000 random files.

| Ids | UTF-8 row accepted, before and after | UTF-16 row accepted | Valid UTF-16 file without a final line break refused |
| --- | --- | --- | --- |
| Latin | 508, 0 | 896, 0 | 0, 0 |
| Cyrillic | 642, 43 | 1,118, 0 | 123, 115 |
| Chinese | 602, 55 | 477, 21 | 5, 92 |
| Hiragana | 592, 37 | 691, 80 | 21, 698 |

The last column is the cost, and a final line break avoids it. `TestFileOfOneColumnIsRefusedOnlyInTwoEncodings` covers the rule.

A model tester of the fix reported that cost with ordinary names. A file whose last two rows end in Hiragana is now exempt. In 2,000 further random files
of Hiragana ids, that lowered the refusals from 881 to 25, and no appended id of random Latin letters was accepted. One such as `r0c0` would be, in
such a file only. Chinese characters have no exemption, because `anna` also spells two of them, so `TestUTF16IDThatSpellsAUTF8IDIsAccepted`
is expected to fail.

**Remaining.** A file with ids that are not Latin can have the same bytes as a valid one. `上阳` with the appended row `Nwm` is the id `上阳上海`, and
some Chinese ids in UTF-16 are ASCII text. `TestShortUTF8RowAfterAnUnterminatedChineseIDIsRefused` is expected to fail.

A file whose last characters spell a complete row, such as two columns that end in 上本町, is byte for byte a file with an appended row. It is refused, with
the advice to end it with a line break. `TestUTF16TextThatSpellsACompleteUTF8RowIsAccepted` is expected to fail.

**Tests.** `TestRowsThatWereAppendedInAnotherEncodingAreRefused`, `TestUTF16TextThatAlsoSpellsAUTF8RowIsAccepted` and `TestAgentsFileInTwoEncodingsIsRefused`.

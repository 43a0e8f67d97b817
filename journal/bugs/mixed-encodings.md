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

**Replaced.** These rules never converged, because the two readings can have the same bytes: `上阳` with the appended row `Nwm` is the id `上阳上海`.
Six patterns and the CSV header's shape gave way to one rule. Text has no control characters, so UTF-16 rows in a UTF-8 file show by their zero or low bytes, and
a UTF-16 file must end in a code unit that has such a byte, which UTF-8 text cannot. Every line break qualifies, and so does any character below U+0900, so a
Latin or Cyrillic file still needs no final line break. The checker went from 106 lines to 55, and now covers scenario files too.

**Cost.** A UTF-16 file that ends in, for example, a Chinese character without a line break is now refused with that advice. Refusing only if the last bytes are
valid UTF-8 was rejected: it still refuses `上海` and `田中`, and users could not predict it.

**Not detectable.** One UTF-16 id without a line break whose bytes are all printable ASCII, appended to a UTF-8 file, leaves a valid UTF-8 file. The tools that
append UTF-16, such as PowerShell's `>>`, end the row with a line break, which is refused.

**Tests.** `internal/cli/scenario/encoding_test.go`, and `TestAgentsFileInTwoEncodingsIsRefused`.

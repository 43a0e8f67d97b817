# Agents files gained carriage returns, lost rows or gained a header as an agent

**Found.** A model tester of the clients wrote a CSV file as Python does on Windows without `newline`, joined two files with their
headers, and left a quote open in a TSV file.

**Cause.** Each is valid CSV with another meaning. Trimming the header hid the carriage return.

**Fix.** All three are refused, with the remedy.

**Test.** `TestCSVWithDoubtfulRowBoundariesIsRefused`.

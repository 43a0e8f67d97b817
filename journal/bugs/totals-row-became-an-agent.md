# A spreadsheet's row of totals became an agent

**Found.** A model tester of the clients exported a table with its totals, and used random positions.

**Cause.** The row is valid CSV, with a valid id.

**Fix.** A last row whose id is a usual label for totals is refused. The message says to move it up if it is an agent.

**Rejected on paper.** Testing whether a column adds up needs no labels, but small integers do so by chance.

**Test.** `TestAFinalRowOfTotalsIsRefused`.

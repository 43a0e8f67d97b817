# A billed failure that reported another usage name was free

Found by a model tester of the model connectors. Errors with status 500 that reported only `retrievals` let a run spend 206,000
tokens under an exact budget of 100,000.

**Cause.** One count of measured calls served all names, and any usage made a call measured.

**Fix.** Each budget has its own `ReportedCosts`, in which such a call is of unknown cost. The run now spends 100,000. The ledger
has new fields, and one without them starts from its old counts.

**Tests.** `TestExactBudgetCountsAFailureThatReportsAnotherName`, `TestRandomSpendingStaysWithinTheDocumentedBound`.

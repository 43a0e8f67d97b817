# Extending one run charged saved calls of the others at their maximum

**Found by** a model tester of calls. After three extensions of another run, 41 saved calls of 50 tokens counted as 2,000 each under an exact
budget, and a resume was refused.

**Cause.** An extension restarts the coordinator, which lost the reports since each ledger's last save. [Such calls count as
unknown](failover-made-replies-free.md), because the shards' totals do not show which responses lacked the name.

**Fix.** The extension saves the ledger of each run that has a budget. The tester's resume now succeeds.

**Still open.** A crash loses those reports as before, and an extension loses those of the milliseconds that it takes. The error is on the safe
side. Trusting the records would bring back the overspending, and exact counts need a total for each worker and name in every ledger.

The records' total cannot narrow that error. If `n` records without a report sum to `t`, as few as `t / max` of them may have had the name, and
the bound is again `n * max`.

The same loss makes the status total too low for calls without a record, such as a hedge that lost. In a unit test, one lost report of 900 tokens
lowered the total from 2,200 to 1,300, while the exact budget counted 4,400.

**Tests.** `TestExtensionSavesTheLedgerOfAnotherRunWithABudget`. `TestASavedCallWhoseReportAFailoverLosesCountsAtItsCost` and
`TestAFailoverKeepsTheUsageOfACallWithoutARecord` are expected to fail.

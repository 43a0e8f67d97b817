# A failover made replies without usage free

Found by a model tester of the model connectors. 64 replies without usage arrived while the coordinator was frozen and then
killed. The model generated 264,000 tokens under an exact budget of 200,000.

**Cause.** A record counted as measured unless a report said otherwise, and the reports were lost.

**Fix.** The ledger counts the reports that showed a cost, so a lost report leaves its call unknown. Spending is the higher of
that count and the records' count. The run now generates 200,000. Counting names in the shards was rejected on paper: replicas
that replay an old log would store other totals than those that had applied it.

Wrong guess: that the higher of the two counts also bounds an estimated budget. Seed 175 of the random test spent 343,161 of
300,000, with a bound of 332,000. The records miss the lost reports without usage, and the mean can be too low for the others. The
count from reports now takes over the recorded total. The highest of 20,000 seeds is then 331,108, and 299,881 for an exact
budget.

**Cost.** Each report that a failover loses, those of at most about a second, is charged the maximum or about the mean, even that
of a cheap or free step. The same holds for all calls since a ledger that is rolled back.

**Tests.** `TestRandomSpendingStaysWithinTheDocumentedBound`, `TestExactBudgetCountsRepliesWithoutUsageAfterAFailover`,
`TestALedgerWithoutReportedCostsKeepsItsSpending`.

# Hedging counted the wrong call's usage

Found by a model tester of the model connectors. When a call and its hedge both succeeded at different costs, the model charged
92,000 tokens under an exact budget of 60,000, and the status said 48,400.

**Cause.** The newest successful call was presumed to be the record. If the other was saved, it counted twice and the newest
never.

**Fix.** Budgets count each report, whichever call is saved. For the totals, the feed carries a record's latency in microseconds,
which the report of its call has too. Stored summaries are unchanged, so the presumption remains for large records that a feed
reads from the disk after it reconnects.

**Cost.** About 3 bytes a record in the feed.

**Test.** `TestTheUsageOfAHedgeThatIsNotSavedIsCounted`.

**Still open.** For those large records, the status can total the wrong call's usage. A fix changes the stored summaries, which
replicas compare and derive again, so it needs a migration. `TestFollowRunSendsTheLatencyOfALargeStoredRecord` is expected to
fail.

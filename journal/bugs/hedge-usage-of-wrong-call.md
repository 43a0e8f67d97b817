# Hedging counted the wrong call's usage

Found by a model tester of the model connectors. When a call and its hedge both succeeded at different costs, the model charged
92,000 tokens under an exact budget of 60,000, and the status said 48,400.

**Cause.** The newest successful call was presumed to be the record. If the other was saved, it counted twice and the newest
never.

**Fix.** Budgets count each report, whichever call is saved. For the totals, the feed carries a record's latency in microseconds,
which the report of its call has too. The stored summary of a large record has no latency, so a feed that reconnects reads the
records that it has missed instead, at most 16 MiB for each message.

**Rejected without being built.** Adding the latency to stored summaries. Replicas compare them and derive them again, so that
needs a migration.

**Cost.** About 3 bytes a record in the feed. After a reconnection, the shard reads the missed records in full. A load still reads
summaries.

**Tests.** `TestTheUsageOfAHedgeThatIsNotSavedIsCounted`, `TestFollowRunSendsTheLatencyOfALargeStoredRecord`,
`TestAResumedFollowRunReadsFewLargeRecordsForEachChunk`. The second now sends known clocks, as every feed does. Without them it
described a load, which uses no latency.

# Usage names beyond 256 were left out of the totals

A known limit, which a model tester of model calls reproduced: with a name for each of 300 agents, the totals summed to 5,120 of
6,000.

**Cause.** Shards and the ledger ignored further names to bound their messages.

**Fix.** They total 4,096 names, and add all further ones to `(other names)`. The limit is a field of `CreateRun`, so an old log
gives the same store as before, and runs that exist keep the old limit until they are restored from a backup.

**Tests.** `TestEveryUsageNameIsTotaledOrRefused`, `TestUsageNamesAboveTheLimitShareOneTotal`.

**Still open.** A run of an earlier release keeps that limit. Its shards have discarded the later amounts, and no recount from the records was
tried. `TestARunOfAnEarlierReleaseTotalsEveryUsageName` is expected to fail.

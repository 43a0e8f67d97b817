# Emptied founders created a second cluster that denied saved records

**Found by** a model checker of the promises; see [cluster identity](../cluster-identity.md). It is fixed only in part.

**How it showed.** A cluster grew from three servers to seven. The first three restarted on empty disks behind a partition, and answered
404 for a served record.

**Cause.** They heard no member within 750 ms, and took that for a first start.

**Fix.** A connecting worker names the servers that it knows. Empty servers create no cluster if one of those is not in their `--peers`,
and a [founding](founding-from-a-stale-map.md) waits for one that the map lacks.

Without a worker the second cluster still arises. So a cluster whose catalog has never had an entry answers 503, not 404, to reads of a
run's content and to requests with a `uid`. A plain status request still gets 404, because clients use it to ask whether to submit.

Evidence that came after the creation was at first discarded, or expired after 10 s, so a second cluster with a run of its own denied the
original's. Now one contact by a worker or server of the original is enough. All servers of the second cluster store the ids that it named, and
answer 503 for any run or `uid` that they lack, status requests included. Evidence at any one empty server also stops the creation now.

**What remains.** No process of the original may ever have reached the second cluster. Its disks, command lines and messages then equal
those of a first cluster, so it gives the same answers: 404 for the status of an unknown run, and once it has a run, for its records too.
A run with the original's id is likewise served as itself, unless the request has a `uid` or names its cluster.

| Rejected | Why |
| --- | --- |
| An explicit command to create a cluster | It would break every documented deployment. |
| 503 for every unknown run in every cluster | The API documents 404, and a client that retries 503 would hang on a mistyped id. |
| A record outside the data directory | A replaced machine lacks it too, and it would block the deliberate erasure of a cluster. |

**Cost.** To replace a cluster with a smaller one, its workers must be stopped first. A new cluster answers 503 for the records of a
mistyped run. So does one that a leftover process of a larger predecessor has reached, until the missing ids are [added or decommissioned](leftover-process-prevented-404.md). The `NODE` file
and the reports have one more field. The fault cases of a second cluster delay the workers' evidence, so that they still create one.

**Tests.** `TestEmptyServersCreateNoClusterIfAWorkerKnowsFurtherServers`, `TestEvidenceAtAnyEmptyServerPreventsASecondCluster`,
`TestEveryServerOfASecondClusterKeepsLateEvidenceOfTheOriginal`, `TestEmptiedFoundersDoNotDenyASavedRecord`, and the fault cases `emptied_*`,
whose readers name no cluster. `TestEmptiedFoundersWithANewRunDoNotDenyASavedRecord` and
`TestEmptiedFoundersDoNotDenyTheStatusOfARun` show what remains, and are expected to fail.

## The converse

A new cluster that reuses the ids, addresses and token of one that still runs is absorbed by it. Its servers start with the same bytes and
flags as that cluster's own servers on replaced disks, which must rejoin without an operator. No rule can treat the two differently.
`TestANewClusterIsNotAbsorbedByARunningServerOfItsPredecessor` is expected to fail.

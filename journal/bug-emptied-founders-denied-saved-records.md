# Emptied founders created a second cluster that denied saved records

**Found by** a model checker of the promises; see [cluster identity](cluster-identity.md). It is fixed only in part.

**How it showed.** A cluster grew from three servers to seven. The first three restarted on empty disks behind a partition, and answered
404 for a served record.

**Cause.** They heard no member within 750 ms, and took that for a first start.

**Fix.** A connecting worker names the servers that it knows. Empty servers create no cluster if one of those is not in their `--peers`,
and a [founding](bug-founding-from-a-stale-map.md) waits for one that the map lacks.

Without a worker the second cluster still arises. So a cluster whose catalog has never had an entry answers 503, not 404, to reads of a
run's content and to requests with a `uid`. A plain status request still gets 404, because clients use it to ask whether to submit.

**What remains.** Once someone has submitted a run to the second cluster, it denies the original's. Its disks, command lines and messages
then equal those of a first cluster with one run, which must answer 404 for a mistyped id.

**Rejected.** An explicit command to create a cluster would break every documented deployment.

**Cost.** To replace a cluster with a smaller one, its workers must be stopped first. The fault cases of a second cluster switch the
evidence off, so that they still create one. A new cluster answers 503 for the records of a mistyped run.

**Tests.** `TestEmptyServersCreateNoClusterIfAWorkerKnowsFurtherServers`, `TestEmptiedFoundersDoNotDenyASavedRecord`, and the fault cases
of a second cluster, whose readers name no cluster unless it has a run. `TestEmptiedFoundersWithANewRunDoNotDenyASavedRecord` is expected to fail.

## The converse

A new cluster that reuses the ids, addresses and token of one that still runs is absorbed by it. Its servers start with the same bytes and
flags as that cluster's own servers on replaced disks, which must rejoin without an operator. No rule can treat the two differently.

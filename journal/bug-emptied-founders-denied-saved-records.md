# Emptied founders created a second cluster that denied saved records

**Found by** a model checker of the promises; see [cluster identity](cluster-identity.md). It is fixed only in part.

**How it showed.** A cluster grew from three servers to seven. The first three restarted on empty disks behind a partition, and answered
404 for a served record.

**Cause.** They heard no member within 750 ms, and took that for a first start.

**Fix.** A connecting worker names the servers that it knows. Empty servers create no cluster if one of those is not in their `--peers`,
and a [founding](bug-founding-from-a-stale-map.md) waits for one that the map lacks.

**What remains.** Without a running worker, the servers' disks, command lines and messages are those of a first start.

**Rejected.** An explicit command to create a cluster would break every documented deployment. Answering 503 instead of 404 until the
first submission would break clients that ask a new cluster whether their run exists, and would end with that submission.

**Cost.** To replace a cluster with a smaller one, its workers must be stopped first. The fault cases of a second cluster switch the
evidence off, so that they still create one.

**Tests.** `TestEmptyServersCreateNoClusterIfAWorkerKnowsFurtherServers`. `TestEmptiedFoundersDoNotDenyASavedRecord` has no worker, and is
still expected to fail.

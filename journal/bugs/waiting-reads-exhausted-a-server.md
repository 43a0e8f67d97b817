# Waiting reads below their limit exhausted memory or CPU

**Found by** a model tester of the HTTP API.

**Symptom.** 4,000 waiting reads of a run with 0.9 MiB of settings took 5.3 GiB. With 16 shards, at least 95% of 4,000 waiting snapshots got 503 from a healthy cluster.

**Cause.** Each request held its own decoded spec, and polled every shard at once.

**Fix.** Waiting reads of a run share one spec while it is equal. A snapshot waits for one shard at a time, and waits of over 2 s for the same step
share their polls. Without that sharing, 3,572 of 4,000 still got 503 on an overloaded machine.

**Cost.** A snapshot with `wait` checks its shards in sequence, which takes one quorum read for each.

**Tests.** `TestWaitingReadsShareOnlyEqualSpecs`, `TestAWaitingSnapshotPollsOneShardAtATime` and `TestWaitingSnapshotsShareTheirPolls`.
`TestWaitingReadsDoNotEachHoldTheRunsSettings` allows 0.4 MiB a read on a real server. Its first version failed with 200 reads, at 276 MiB. That
was the garbage that the heap ballast of 256 MiB permits under any load: 200, 1,500 and 3,500 reads peaked at 303, 384 and 614 MiB.
The test now has 1,500 reads, which took 2,183 MiB without the sharing.

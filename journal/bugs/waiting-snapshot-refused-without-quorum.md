# A server without a quorum answered 409 for a snapshot that another had served

**Found by.** a model tester of reads under partitions.

**Symptom.** A follower was cut off during `GET /snapshots/1?wait=8s`. The leader served that snapshot at 4.5 s, and the follower
answered 409 at 8 s.

**Cause.** Since [waiting reads share their polls](waiting-reads-exhausted-a-server.md), the timeout refused on the last
finished poll, although the current one had no quorum.

**Fix.** A refusal needs a quorum read that began at or after the deadline. Reads share that one too.

**Cost.** At most one more quorum read for each refused wait.

**Test.** `TestAWaitingSnapshotIsNotRefusedWithoutAQuorumAtItsDeadline`.

# A run with large messages nearly stops between the majorities of two shards

**Found by** a model that reproduced a report of slow inbox reads through a [tunnel](partition-between-majorities.md).

**Symptom.** Three of six servers were cut off from the others, so that each side had one shard. The worker reached all of them. With messages of 4 kB
to an agent of shard 1, the run made 2 steps in 40 s. With a recipient in shard 0 it stalled for 19 s and then continued, and with messages of one byte
for 10 s. Without messages it continued after 3 s. Each case ran once.

**Cause.** Only the coordinator has tunnels, so the leader of shard 1 cannot read messages or ids from shard 0. A worker asks the leader of its
task's shard first, and one timeout covers all attempts to read an inbox. The coordinator keeps no bodies of a `send` above 1 KiB, so each such inbox needs that read.

**Fix.** While a worker knows a leader that the coordinator's table lacks, it asks the coordinator's server first. The three cases with 4 kB
messages to either shard or both then made about 60 steps a second.

**Cost.** During such a partition, that server answers all lookups. A lookup that starts before the worker has seen the partition still waits for
its timeout of 10 s, as the first one did in those cases.

**Test.** `TestInboxesArriveWhileTheMajoritiesOfTwoShardsArePartitioned`.

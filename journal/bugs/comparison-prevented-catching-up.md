# After one pause, a lagging replica fetched checkpoints for as long as the load lasted

**Found by** a model tester of the [local comparison at a checkpoint's receiver](copy-discredited-correct-replica.md), which caused it.

**Symptom.** A returning server was paused once for 2.5 s during its first fetch, with 1 GB in a shard that took 20 MB/s and retained 64 MB of log.
It was not ready after 60 s. No answer was wrong.

**Cause.** The sender left the paused receiver out of its comparison, for the retries too. So the receiver compared each checkpoint locally for
5 s, in which the leader's log moved past it. By reading, each timeout also replaced the original store in `damaged/state` with a copy of the sender's.

**Fix.** A replica remembers that its store is a plain copy of a node, until it serves that store or adds a key to it. Such a copy is not compared
with the next checkpoint of the same node, and never replaces the kept original.

| Program | Time until the server was ready, in the runs whose first checkpoint was too old |
| --- | --- |
| Before | Not within 45 s. The tester measured over 60 s twice. |
| After | 22, 32 and 35 s, each with two checkpoints |

In one run before the fix and two after it, the first checkpoint sufficed, and the server was ready in 13 to 15 s.

**Cost.** None measured. The first checkpoint is still compared for up to 5 s, and so is each one while the store has keys that differ from the sender's.
A restart forgets that a store is a copy.

**Test.** `TestRepair_CopyThatNeverServedIsNotComparedWithItsSource`.

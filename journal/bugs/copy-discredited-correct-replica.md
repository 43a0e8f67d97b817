# A copy of a wrong value discredited or replaced the only correct replica

**Found by** a model tester of the [comparison before a checkpoint](checkpoint-copied-wrong-value.md). The model that fixed it found
the other paths by reading, and one through a test that failed on starved cores.

**How it showed.** A leader had a wrong value without a checksum, and a follower lost its disk and copied it. `cluster scrub` then called the
third replica corrupt. An operator who believed that would have erased the only correct value.

| Cause | Fix |
| --- | --- |
| Copies were left out of the majority only when a rebuild was decided, after the finding had been reported. | They are left out in each range. The report is a conflict that names the copies, and calls no replica corrupt. |
| A pass that skipped the differing range, because it was changing, counted as agreement. The copy could then outvote the correct replica. | After a conflict, only a pass without a skipped range confirms a copy. |
| A lagging voter took the sender's value with a checkpoint. All replicas then agreed, and the correct value was only in `damaged/`. | The manifest lists the pages that differ, and the receiver writes its own values over the copy. The conflict stays visible. |
| A receiver that answered too slowly was not compared, and deleted its store. | The manifest lists the replicas that were compared. Any other receiver compares locally, and keeps its store if that takes over 5 s. |
| A replica that was replaced during a conflict, such as one that was down, deleted its files. | The scrub remembers each voter of a conflict until it has agreed with the others. Until then it keeps its files when it is removed. |

The empty server still copies one of the two versions, since nothing tells which is correct.

| Rejected | Why |
| --- | --- |
| No copy during a conflict | The shard would have two replicas until an operator came, and emptying the distrusted one would stop it. |
| An unbounded comparison at every receiver | It takes about 13 s for each GB, in which the leader's log can move past the checkpoint, again and again. |
| Keeping every replaced store | It would double the disk use after each long outage. |

**A copy without any comparison.** If all other replicas were down or silent, a learner still got its copy. It cannot be promoted without another
voter anyway, so the comparison now stops at the first page that no other voter supplies, and continues there at the next request. It does not wait if all
live voters are damaged or far behind. `TestRepair_NewReplicaWaitsForAComparisonWithAnotherVoter` shows it.

**What remains.** A lagging voter gets its copy although the third replica is down, because the shard has no quorum without it. If the sender lacks a
key that the voter never had, both lack it. `TestRepair_LaggingVoterCopiesNoStoreThatLacksAKeyWhileTheThirdIsDown` is expected to fail. Of the stores that were too
large to compare locally, only the latest is kept, in `damaged/state`.

The local comparison at first [kept a replica from catching up](comparison-prevented-catching-up.md).

**Cost.** A lagging replica with a wrong value is no longer corrected by a checkpoint, only by a scrub. A receiver that was not compared joins up
to 5 s later, and may keep a second store on its disk. The manifest has two more fields, and the scrub's state one.

**Tests.** `TestCopyDoesNotMakeTheOtherReplicaCorrupt`, `TestCopyDoesNotCountAfterAPassThatSkippedTheConflict`,
`TestRepair_DisputedCheckpointChangesNoValueOfItsReceiver`, `TestRepair_CheckpointCopiesNoStoreThatLacksAKeyWhileNoPeerSendsPages`,
`TestHost_KeepsTheFilesOfADisputedReplicaThatHasMoved`, and the fault case `divergent_copy`.

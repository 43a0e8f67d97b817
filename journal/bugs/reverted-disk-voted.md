# A disk that had returned to a block-level snapshot still voted

**Found by** the design of [rollback detection](../lost-disks.md), and shown on real processes by a model tester. It is fixed only in part.

**How it showed.** Servers 1 and 2 saved steps while 3 was down. The image of 2 was reverted, and 2 and 3 started without 1. A served
snapshot was computed again with other bytes.

**Cause.** Only a peer could detect the rollback, and a replica waited 1.5 s for its peers.

**Fix.** A leader tells up to 16 workers its commit position every 100 ms, and a worker repeats it to each server that it connects to. A
candidate that lacks that entry gets no vote until every voter has answered or was removed. Some member of every intact majority has the
entry, so a crash never waits. After a deliberate rollback, all voters answer, and the workers take the new leader's position.

**What remains.** No worker may survive, or none may connect within the 1.5 s, or the rollback may lose only the last 100 ms or a vote.
Without outside evidence, no rule can cover that. Compare a second execution, in which 1 is destroyed and 2 loses power at the instant of the snapshot. Servers 2 and 3 start
with the same bytes and receive the same messages in both. The second requires them to continue alone, so they also do in the first.

The simulation's silent rollback therefore still keeps the peers reachable. Its fault `rollback among other faults` does not, and draws
only snapshots beyond which every peer has a durable watermark. `TestSeedsWithUnprotectedRollbacks` has neither restriction.

That test first excused only a replica that had not heard a peer. A seed showed the same bug after all had been heard: a leader lost exactly its last
write, which it had sent before syncing it, so no watermark covered it. The follower with that entry was paused past the 1.5 s, and the two others
elected the leader again. After a power loss before that sync, all three disks would have the same bytes. The test now also excuses a first vote after
the 1.5 s for a candidate that lacks a peer's entries, but only if no peer has a durable watermark of the lost writes.

**Rejected.** Waiting for the previous quorum after every unclean start breaks that second execution. Positions in the acknowledgments
of saves would close the 100 ms, but pass through relays and miss the steps that servers save.

**Cost.** Up to 160 small messages a second from each leading server. After a deliberate block-level rollback beside running workers, a
shard needs all its voters once.

**Tests.** `TestAWitnessedCommitDelaysOnlyTheElectionOfARolledBackMajority` and the fault case `rolled_back_disk_without_leader`.
`TestOneRevertedDiskLosesNoSavedStep` has no worker, and is still expected to fail. So is
`TestARolledBackDiskElectsNoLeaderThatLacksACommitAfterTheWitnessedOne`, in which the workers' evidence is as old as the snapshot.

# A checkpoint from before a founding blocked the repair of a replica

**Found by** a model tester of the storage code as a lead. It was shown on the consensus cores, not on real processes.

**The lead** was that a replica installs a checkpoint of the old history after a founding has discarded its entries. It does not: Raft refuses
a snapshot whose configuration lacks the replica's new Raft id.

**How it showed.** A replica that had lost its store kept such a checkpoint, and fetched no other.

**Cause.** It waited for its log to reach the checkpoint's last entry, which the new epoch never contains.

**Fix.** It discards a checkpoint once its log has a founding that the checkpoint lacks, at or below that entry.

**Tests.** `TestCheckpointBeyondAFoundingDoesNotBlockTheReplacementOfALostStateMachine`, and for the lead
`TestCheckpointFromBeforeAFoundingIsNotInstalledAfterIt`, which passed without a change.

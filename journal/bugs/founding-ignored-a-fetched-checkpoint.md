# A founding ignored a fetched checkpoint

**Found by** a model tester who followed earlier testers' leads, on real processes. The latest release has the bug too.

**How it showed.** Of five servers, one lagged, and an empty one had just logged `fetched a checkpoint` of a run at step 80. The other three
were killed and started on empty directories. The run returned to a step between 5 and 13, and the checkpoint's files were overwritten, in 5 of
5 trials. With the kill 1.5 s later, all 80 steps remained.

**Cause.** A founding compares only logs. A replica installs a checkpoint only at the leader's next notice, which never came.

**Fix.** A replica that is about to name a founder first installs its fetched checkpoint, if that continues its own log and those of all live
peers. A checkpoint covers only committed entries, so this is the state that a leader's snapshot would have produced. The replica adopts the
source's term, because an earlier leader may lack those entries. It installs nothing once it has accepted a proposal, or if any log has a
founding that the checkpoint lacks. The histories would then diverge, and the replica would stop.

**Cost.** The other replicas copy the founder's store, since its log is empty. No format or protocol changes.

**Still open.** Only the process knows that a fetch is complete, so a restart forgets the checkpoint. A fetch that ends after the replica has
accepted a proposal is discarded too. A temporary simulation script reached this case in 142 seeds. All lost entries without the fix, and one still
does with it, for a cause that was not traced.

**Tests.** `TestQuorumRecoveryKeepsTheEntriesOfAFetchedCheckpoint`, and two for the exceptions in `recovery_checkpoint_test.go`.
`TestQuorumRecoveryKeepsTheEntriesOfACheckpointThatWasFetchedBeforeARestart` is expected to fail. The helper `fetchBeforeFounding` now ends its
fetch after the founding, which would otherwise keep the checkpoint.

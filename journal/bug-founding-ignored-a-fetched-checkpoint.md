# A founding ignored a fetched checkpoint

**Found by** a model tester who followed earlier testers' leads, on real processes. The latest release has the bug too.

**How it showed.** Of five servers, one lagged, and an empty one had just logged `fetched a checkpoint` of a run at step 80. The other three
were killed and started on empty directories. The run returned to a step between 5 and 13, and the checkpoint's files were overwritten, in 5 of
5 trials. With the kill 1.5 s later, all 80 steps remained.

**Cause.** A founding compares only logs. A replica installs a checkpoint only at the leader's next notice, which never came.

**Fix.** None yet.

**Test.** `TestFoundingKeepsTheEntriesOfAFetchedCheckpoint`, which is expected to fail.

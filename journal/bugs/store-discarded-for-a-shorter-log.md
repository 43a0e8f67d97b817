# An intact record store was discarded because its log was shorter

**Found by** a model tester of the storage code.

**How it showed.** One disk was lost, a second server lagged, and the log of the third was truncated. Its store had every step, but was
replaced, and 207 of 420 exported records changed.

**Cause.** A store ahead of its log counted as invalid, and a founding compares only logs. A log that had lost the installation of a
checkpoint also opened the wrong store, and could delete the right one. Only indexes were compared, so a store could continue on entries
of another term.

**Fix.** The log continues from the store as from a checkpoint, under a new Raft id. That takes the terms, configurations and epochs of
the lost entries, so the store's directory has a copy of them, `HISTORY`, which also marks the store as installed. If that file is lost
too, the replica keeps the store and blocks a founding from any shorter log, and `cluster status` says so.

The new simulated fault then found three more mistakes. A replica fetched the same too old checkpoint forever if a damaged entry followed
it. A restored segment of an earlier replica could name a missing store, or have its state joined with another log's history.

**Rejected.** Only waiting leaves the operator no choice but to discard the steps. Inventing the missing terms makes lagging peers look
diverged. A history inside the store would differ between replicas, which scrubs compare.

**Cost.** One small file is replaced at each election and membership change, concurrently with the log's write.

**Tests.** `TestFounding_ContinuesFromAStoreWhoseLogIsLost`, `TestFounding_NamesAStoreFromWhichItCannotContinue`,
`raftlog/attach_test.go`, and the simulation's fault `damaged ends of all logs`.

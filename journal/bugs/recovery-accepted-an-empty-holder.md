# A recovery accepted a shard whose only remaining replica was empty

**Found by** a model tester who followed earlier testers' leads, on real processes. The latest release has the bug too.

**How it showed.** Five servers had two shards of three replicas. One shard's servers were killed, and one of them started on an empty directory.
`cluster recover` of the other two exited with 0, as did `--dry-run`, in 3 of 3 trials. Reads got 503, and the two removed servers exited when they
started on their intact disks. Without the empty server, the command was refused. No file was deleted: in one trial, the export succeeded after a
removed server's shard directory was copied to the empty server.

**Cause.** `restoreMajority` takes a shard's holders from the map, not from what they store.

**Failed attempt.** We refused the recovery if every remaining server reported no replica, or one without a term, a configuration or damage. That refused
the reported case, but also a survivor that had lost only its log and still had every record. Reports cannot tell those two apart, so the change was dropped.
A fix needs the store's applied index in the report.

**Test.** `TestCore_RecoverCluster_RefusesAShardWhoseRemainingReplicaIsEmpty`, which is expected to fail.

# A rolled-back catalog made the coordinator delete a run from intact shards

**Found by** a model tester of the recovery procedures.

**How it showed.** A follower of shard 0 crashed during a restore. Later the other two replicas started once on empty directories. After
their directories were put back, no step of the run could be read, although shard 1 had never had a fault.

**Cause.** The follower's catalog listed the run as staging, and a new coordinator dropped every staging run from all shards.

**Fix.** Before it drops a staging run, the coordinator reads each shard's lineage. Only a visible run gets a generation, so one generation
proves the rollback, and the run is kept and logged. That alone would miss a restored run that has ended, since nothing loads it. A restore
therefore gives every shard a generation before it is acknowledged.

Listing the kept run, so that it could be deleted, was rejected: shard 0 may lack some of its messages, and its settings are incomplete.

**Cost.** One read of each shard for each dropped upload, and one write for each restore.

**Earlier releases** gave no generation to a restored run that had ended, and nothing else tells its rollback from an interrupted restore.
Staging entries now have the original's UID, and one without it is kept if another shard has a saved step. The coordinator logs an id
under which `outstep delete` frees kept records. That also costs one command after an earlier release's restore that really was interrupted.
`TestAnEarlierReleasesRestoreIsKeptUntilItIsDeleted` shows both.

**A catalog older than the whole upload** had no entry, so nothing named the other shards' records, and `outstep delete kept-UID` exited with 0
without freeing them. Now the leader of each other shard logs that command for a run that shard 0 denies. Shard 0 creates a run first and drops it
last, so only a rollback explains that, of shard 0 or of the other shard to before a deletion. A deletion whose UID the catalog lacks in every state drops the run from the other shards. Nothing is dropped
without that command, since the newer directories may return. It costs each such leader one listing of the runs after an election.

**Tests.** `TestAStagingRunIsDroppedOnlyIfNoShardHasOpenedIt` and `TestEveryShardHasAGenerationOfARestoredRunThatHasEnded`.

**The simulation** required every staging entry to disappear, which is the deletion that this fix prevents, and 2 of about 3,000 new seeds
failed on that. It now lets an entry remain only if its own history shows that another shard has opened the run.

`TestRunCanBeDeletedAfterShardZeroRollsBackToBeforeItsCreation` covers the older catalog. It once deleted by name, which no shard but 0 stores. It now uses
the logged id, and shows that the records are gone and that another run is unaffected.

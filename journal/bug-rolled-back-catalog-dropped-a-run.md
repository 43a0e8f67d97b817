# A rolled-back catalog made the coordinator delete a run from intact shards

**Found by** a model tester of the recovery procedures.

**How it showed.** A follower of shard 0 crashed during a restore. Later the other two replicas started once on empty directories. After
their directories were put back, no step of the run could be read, although shard 1 had never had a fault.

**Cause.** The follower's catalog listed the run as staging, and a new coordinator dropped every staging run from all shards.

**Fix.** Before it drops a staging run, the coordinator reads each shard's lineage. Only a visible run gets a generation, so one generation
proves the rollback, and the run is kept and logged. That alone would miss a restored run that has ended, since nothing loads it. A restore
therefore gives every shard a generation before it is acknowledged.

Listing the kept run, so that it could be deleted, was rejected: shard 0 may lack some of its messages, and its settings are incomplete.

**Cost.** One read of each shard for each dropped upload, and one write for each restore. If the newer directories never return, the kept
records occupy their space, as they already did when the catalog was older than the whole upload. An ended run that an earlier release
restored has no generation, and is not protected.

**Tests.** `TestAStagingRunIsDroppedOnlyIfNoShardHasOpenedIt` and `TestEveryShardHasAGenerationOfARestoredRunThatHasEnded`.

**The simulation** required every staging entry to disappear, which is the deletion that this fix prevents, and 2 of about 3,000 new seeds
failed on that. It now lets an entry remain only if its own history shows that another shard has opened the run.

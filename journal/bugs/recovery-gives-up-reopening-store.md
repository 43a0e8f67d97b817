# A recovery gave up a log whose store was being reopened

**Found by** a model tester of the [fix for a greatest log without a store](greatest-log-without-store.md), which caused it.

**How it showed.** One server was lost, a second lagged, and the third had a temporary fault of its store. `cluster recover` ran while that store was
slowly opened again. In 2 of 2 runs, a completed run of 120 steps returned to about step 40, and exported records changed. Before that fix, all were kept.

**Cause.** The replica reports the failure of its previous attempt while the next one runs, and the recovery ends that attempt. The files stay in
`superseded-shard-*`.

**Fix.** The replica gives up its log only once an attempt that began after the recovery has failed.

**Test.** `TestARecoveryKeepsAGreatestLogWhileItsStoreIsBeingReopened`.

A model reviewer showed that this fix had made `TestAGreatestLogWithoutAStoreIsNotGivenUpWithoutANewRecovery` pass whatever the recovery count was. That test
now fails further fetches too.

# A voter deleted its old store although it had found a difference itself

**Found by** CI, where `TestRepair_VoterKeepsTheStoreThatADisputedCheckpointReplaces` failed once under the race detector.

**How it showed.** The replaced store was not in `damaged/`. That run had no log, but refusing the sender's page requests gives the same failure each time.

**Cause.** Only the sender's comparison marked a checkpoint as disputed. If its request timed out, the receiver compared by itself and kept its differing
values, but then deleted its old store.

**Fix.** A difference that the receiver finds marks the checkpoint too.

**Test.** `TestRepair_VoterKeepsItsStoreIfOnlyItsOwnComparisonFindsTheDifference`.

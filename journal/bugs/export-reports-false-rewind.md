# An export reported a rewind that did not happen

**Found by** a model tester of recorded histories, who killed the coordinator during an export of a run with 1,024 generations.

**Cause.** The history id names the generation that saved the last selected step. The failover dropped that one from the lineage, which keeps 1,024, and
the id then named generation 0.

**Fix.** The id omits a dropped generation, and clients then compare only the rewind. A generation that replaced a selected step during the scan would
still be listed, unless 1,024 more had followed it. An unlimited lineage would grow every progress message instead. It has no cost.

**Test.** `TestTheHistoryIDChangesOnAnotherBranchButNotWithTheAgeOfItsWriter`.

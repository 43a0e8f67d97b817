# A survivor that missed a recovery was taken for the original of a copy

**Found by** a model tester of recovery as a lead. It was shown on the placement cores, not on real processes.

**How it showed.** Servers 1 and 2 moved, and 1 removed the other three. Before 2 had that map, a removed server booted and reached it.
That server resumed serving, and 2 refused the reports of 1 as those of another cluster.

**Cause.** Hearing a survivor's id, or being a survivor that hears a removed server, counted as proof of a
[copy](recovery-of-a-copy-removed-original-servers.md).

**Fix.** A recovery records the address at which each survivor took part. A server at that address is no original.

**Cost.** One more field in the map. An original that hears the copied servers only through a third one answers 503.

**Test.** `TestASurvivorThatMissedARelocatedRecoveryIsNotTakenForAnOriginal`.

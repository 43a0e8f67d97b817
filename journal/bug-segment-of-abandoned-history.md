# A log accepts a segment that it wrote before its disk was rolled back

**Found by** the simulation, in 1 of 3,000 new seeds with corruption. It was not reproduced on real processes, and no step was shown to be lost.

**How it showed.** A disk returned to a block-level snapshot, and its server ran for a second. Then a segment was restored from a copy made after that
snapshot. The log opened at write 323 of the abandoned history instead of its own write 304, and kept its Raft id. A vote or an acknowledgment from that second
would be forgotten.

**Cause.** `END` reveals segments that end too early or have another Raft id. These have the same id and end later.

**Still open.** No fix was tried. Retiring the id if the log ends more than one frame after `END` would catch this seed, but not a segment that ends at the
same serial. That needs a checksum of the last frame in `END`.

**Test.** `TestALogWithASegmentOfAnAbandonedHistoryRetiresItsRaftID` is expected to fail.

# A log accepted a segment that it wrote before its disk was rolled back

**Found by** the simulation, in 1 of 3,000 new seeds with corruption.

**How it showed.** A disk returned to a block-level snapshot, and its server ran for a second. Then a segment was restored from a copy made after that
snapshot. The log opened at write 323 of the abandoned history instead of its own write 304, and kept its Raft id. On real processes, such a server
formed a majority with one that lacked the later steps, and a saved snapshot got 404.

**Cause.** `END` had the serial and Raft id of the last frame. These segments have the same id, and use the same serials again.

**Fix.** Each frame has the checksum of the previous one, and `END` has that of the last one instead of its Raft id. The log keeps its id only if it
ends with that frame or its successor, which is all that a crash can leave. Frames whose serials are consecutive but whose checksums do not link count
as a gap, so the log is salvaged, and takes only entries whose terms its history has. Frames of released versions have no link, and are accepted as before.

| Rejected | Why |
| --- | --- |
| Retiring the id if the log ends more than one frame after `END` | It misses a segment that ends at the same serial. |
| Only a checksum in `END` | It misses an earlier segment of the other history that ends where the next one begins. Its entries would be applied. |
| A random id for each opening | The log would need a source of randomness in the simulation, and links between the ids as well. |

**Cost.** 9 bytes for each write. A log that is salvaged retires its id if two starts in a row are interrupted, or one after an interrupted write.

**Tests.** `TestOpen_TrustsNoSegmentOfAnAbandonedHistory`, `TestOpen_KeepsTheRaftIDAfterAPowerLossDuringASalvage`, and on real processes
`TestSegmentsOfAnAbandonedHistoryLoseNoSavedStep`. The checksum masked the two planted bugs that kept a damaged log's Raft id, so each now disables
both checks.

# A read that overlaps a rewind returns discarded steps

**Found by** a model tester's checker of client histories, in one read of a run on real processes.

**How it showed.** A shard's majority had returned to older disks, and reads above step 26 were refused. A read of outputs that overlapped `outstep rewind`
got 200 with steps up to 34 of the discarded history. The final export equalled lockstep.

**Cause.** A scan receives its first records and then compares the shards' lineages. A rewind between the two makes them agree. This is from reading the
code, and the test reproduces that order with fake shards. The failure was not repeated on real processes.

**Still open.** No fix was tried. The comparison should also require the rewind generation under which the records were read.

**Test.** `TestAScanReturnsNoRecordThatAnOverlappingRewindDiscards` is expected to fail.

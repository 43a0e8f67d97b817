# Sealed segments: not adopted

**Problem.** Records are immutable and dense, yet Pebble sorts, flushes and compacts them. The plan was to move the steps below the lowest clock
into files of one run and shard, named by their hash. A replica, a repair and the archive would all exchange those files.

**Prototype.** `BenchmarkSealing`, which is in the history under "Prototype sealed segments", writes 20,000 agents to the store of
[compression](compression.md). With sealing, it also copies every four steps that lie eight below the newest into a table, hashes them and deletes their
keys. It has no manifest and no reads, so it understates the cost. Three runs each, on a loaded machine, without the Raft log:

| Record | Store | CPU µs a record | Written bytes a record |
| --- | --- | --- | --- |
| 240 B of prose | Pebble alone | 4.7, 4.4, 4.4 | 158 |
| | With sealing | 7.5, 7.2, 7.2 | 271 |
| 12.5 KB, compressed by the worker | Pebble alone | 43, 33, 34 | 5,200 |
| | With sealing | 77, 66, 69 | 10,250 |

**Decision.** Sealing costs 1.6 to 2 times the CPU time and the bytes, and would raise a replica's write amplification from 2.4 to about 3.3. The reason is
the skew: a step stays open for longer than a memtable lasts, so Pebble has written it before it can be sealed. And Pebble never rewrites a blob file, so
those already are immutable segments. What sealing would have saved, the compaction of keys, is about 30 B a record. The [archive](archive.md) is built
from incremental backups instead.

Not measured: reads from a segment, which would probably be faster than Pebble's iterators, and a design that keeps the open steps only in the Raft
log and in memory. That would write each byte twice, like today, but the log would have to reach back to the slowest agent of any run.

# Fair queues for records

**Problem.** A run whose records arrive faster than a shard stores them stops the small runs beside it. Its backlog waits in four FIFO queues:
up to 64 MiB in each worker, the leader's grants, 64 MiB of unapplied proposals, and Pebble's stall for a flush.

**Decision.** Only the first is changed so far. In a worker, the runs of a shard take turns of 64 KiB. A single run keeps its order.

**Measurement.** A town of 25 agents ran beside one of 20,000 that rewrote 50 KB in each step. All processes shared two cores of an overloaded
machine, elections interrupted every trial, and each row is one trial. So the table shows a direction, and needs to be repeated on an idle machine.

| Variant | Median wait of the small town between calls |
| --- | --- |
| One FIFO queue | 2,819 ms |
| Turns by bytes | 624 ms |
| The same, with 8 MiB of unapplied proposals | 587 ms |

The smaller limit gained nothing that this setup could show, and would bound the rate on a slow disk, so it was not kept.

**Still open.** A small record still shares its request with large ones, and waits for their grant behind every other worker. A stream is
acknowledged in order, so overtaking needs a second stream. Entries are applied in order too, so a heavy run must also be slowed before the
memtables are full.

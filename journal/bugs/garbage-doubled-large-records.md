# Garbage doubled the memory of a worker with large records

**Found by** a model reviewer of the test history. After a peak of 1,072 MiB, the bound of `records_2MiB` had been raised from 1,024 to 1,524 MiB.

**Cause.** The live heap is about 480 MiB, mostly cached `private` values and unsaved records. The garbage collector let it double.

**Fix.** After each collection, a worker sets the runtime's soft memory limit to 768 MiB, or to the live heap plus a fifth if that is more.
A heap with many pointers still doubles, since it is expensive to collect. The bound is 1,024 MiB again.

| Peak MiB of single runs | Servers at full speed | Servers stopped for 97% of the first 20 s |
| --- | --- | --- |
| Before | 1,054; 1,079 | 1,373 |
| A lower `GOGC` for a large heap | 753; 847; 946 | 949 |
| **A soft memory limit** | 730; 730; 730; 731 | 819; 867 |

The percentage was sometimes one collection out of date, and then allowed too much. An outdated limit only causes an early collection.

**Cost.** More collections above 768 MiB. The runs took 14.7 to 16.1 s, against 16.4 and 16.9 s before. `GOGC` turns the limit off.

**What remains.** While saving is slow, each slot holds its record, because a paid response must be read. See [worker-memory.md](../worker-memory.md#what-is-not-bounded).

**Test.** `BenchmarkWorkerMemory/records_2MiB`.

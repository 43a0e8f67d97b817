# The speed of a replica's copy

**Problem.** A replacement replica copied 32 to 40 MB/s, so 520 GB would have taken 3.6 hours. A fixed limit of 64 MiB/s protected the runs, and the
sender read and verified each file before it began to send it.

**Decision.** The limit follows the latency that runs see. Each server averages its log writes and its commits while it copies nothing. During a copy it
raises its limit by a quarter every 100 ms, and lowers it by 30% if either mean is 2 ms, or a quarter, above that. It never falls below 64 MiB/s. The sender verifies two
files ahead, and the receiver starts the writeback of each 2 MiB, so that no sync of its log waits behind a whole file.

| Rejected by reasoning | Why |
| --- | --- |
| A higher constant | It fills a 1 Gbit/s link or a basic cloud disk. |
| A share of the measured top rate | Each measurement is a burst at that rate, and socket buffers and the page cache absorb short ones. |

At a load average of 170, one trial copied 1.35 GB in 12.1 s and verified it in 1.6 s, while a small town kept 97% of its rate. Other load raises
the latencies too, and so holds the limit down.

## Voting before the copy ends: not built

A replica still votes only after it has copied and verified everything, so that time grows with the history. The design that fits the store: tables hold
the keys, which are about 2% of the bytes, and blob files the rest. A receiver can open the tables with only the blob files of unfinished steps, and treat
the others as damaged until they arrive. Their reads then go to other replicas, and the repair by keys covers a lost source. The catch is the rule that no damaged
learner is promoted, and no voter removed meanwhile: the first half must be relaxed for such files, and the second must not.

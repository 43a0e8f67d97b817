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

A follower of a shard with 240,000 records of 12.5 KB was erased beside a running town of 25 agents. Three servers of six cores shared one disk of an idle
machine, and the commits alternated. The two changes were not measured separately.

| | Fourth release | Now |
| --- | --- | --- |
| Store, MB | 1,257, 1,249, 1,257 | 1,356, 1,355, 1,355 |
| Copy, MB/s | 39, 37, 42 | 345, 261, 319 |
| From the start until the shard tolerates a failure, s | 33.0, 34.3, 30.3 | 5.5, 6.5, 5.6 |
| The town's share of its rate meanwhile | 97.7%, 97.4%, 97.9% | 95.7%, 94.9%, 98.3% |

These copies include the first second, in which the limit rises. Larger ones were not measured. At this rate a replica votes within 30 s only up to about 7 GB.

At a load average of 170, one trial copied 1.35 GB in 12.1 s and verified it in 1.6 s, while a small town kept 97% of its rate. Other load raises
the latencies too, and so holds the limit down.

## Voting before the copy ends: not built

A replica still votes only after it has copied and verified everything, so that time grows with the history. The design that fits the store: tables hold
the keys, which are about 2% of the bytes, and blob files the rest. A receiver can open the tables with only the blob files of unfinished steps, and treat
the others as damaged until they arrive. Their reads then go to other replicas, and the repair by keys covers a lost source. The catch is the rule that no damaged
learner is promoted, and no voter removed meanwhile: the first half must be relaxed for such files, and the second must not.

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

These copies include the first second, in which the limit rises. 

At a load average of 170, one trial copied 1.35 GB in 12.1 s and verified it in 1.6 s, while a small town kept 97% of its rate. Other load raises
the latencies too, and so holds the limit down.

## Larger copies

The same test had records of 12.5 KB and three servers of eight cores. Their one virtual disk wrote 344 MB/s for `dd conv=fsync`. Its speed seemed to vary, and was not measured again.

| Store | Until the replica votes, s | Copy, MB/s | Verification, s | The town's share of its rate |
| --- | --- | --- | --- | --- |
| 2.1 GB | 8.1, 8.5, 9.1 | 315, 303, 273 | 1.1, 1.0, 1.2 | 95.6%, 97.0%, 96.2% |
| 10.1 GB | 67.3, 48.6, 29.4 | 157, 221, 377 | 2.6, 2.6, 2.3 | 93.7%, 94.7%, 96.7% |

Sender and receiver each used less than one core. **The disk's write rate stands in the way:** 10 GB take 29 s at that rate, so no faster copy makes the time independent of the history.

## Voting before the copy ends: not built

A replica still votes only after it has copied and verified everything. I worked through two designs.

**Tables first.** Tables hold the keys, which are about 2% of the bytes, and blob files the rest. A receiver could open the tables with only the blob files of unfinished steps, and treat
the others as damaged until they arrive. But values below 128 bytes are in the tables, so a run of small records gains nothing, and a compaction that meets a missing blob file is retried without end.

**A log without a store** is the better one, and mostly exists: a voter whose store is lost keeps voting and acknowledging while it fetches a checkpoint. A learner could take only the history
up to some index X, count as such a replica, and be promoted within seconds. With full replicas A and B and the new one W, these cases need further rules:

| Case | Without a rule | Rule |
| --- | --- | --- |
| A and W commit, A's disk is lost, and B does not know that X is committed. | B can neither win W's vote nor supply a checkpoint at X, so saved steps on two disks are unusable. | Promote W only once every other voter has saved a commit index of X. No status reports that yet. |
| A stops while W has one entry more than B. | B cannot be elected, and W cannot lead until it has copied B from the start. The early vote has then gained nothing. | Let a replica without a store lead, only to replicate its log and hand over. |
| The replaced voter was only down, and returns. | It deletes the third copy of the history while W has none. | Keep a removed replica while a desired one lacks a store. |
| A run writes 100 MB/s during a copy of 30 minutes. | W cannot truncate its log, which grows by 180 GB. | Move X forward, under the first rule. |

Health, the corruption alert and `cluster recover` would also have to tell such a replica from a damaged one. These change elections and the deletion of replicas, whose earlier bugs
took thousands of seeds to appear, so I did not add them without that many.

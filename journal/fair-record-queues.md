# Fair queues for records

**Problem.** A run whose records arrive faster than a shard stores them stopped the small runs beside it. Its backlog waited in four FIFO queues:
up to 64 MiB in each worker, the leader's grants, 64 MiB of unapplied proposals, and Pebble's stall for a flush.

## Turns in the worker

In a worker, the runs of a shard take turns of 64 KiB. A town of 25 agents ran beside one of 20,000 that rewrote 50 KB in each step. All processes
shared two cores of an overloaded machine, and each row is one trial.

| Variant | Median wait of the small town between calls |
| --- | --- |
| One FIFO queue | 2,819 ms |
| Turns by bytes | 624 ms |
| The same, with 8 MiB of unapplied proposals | 587 ms |

A small record still shared its request with large ones. And a log is applied in order, so no queue before it helps while it holds 64 MiB.

## Pacing

**Decision.** The leader paces a run that saves at least 1 MiB/s, and four times as much as another run. Its acknowledgments name that run, and
workers then send its records in a second stream, with a limit of their own. The leader grants them a window, which grows until entries take 8 ms
longer than the lowest latency, or half as long again. While a flush is behind, it also limits them to 16 MiB/s, so that `Apply` does not stall.

| Rejected by reasoning | Why |
| --- | --- |
| A stream for small records | A small town with 10 KB memories would wait behind the heavy run. |
| Each worker finds the heavy runs by its own backlog | With 1,000 workers, each one's share looks small. |
| A fixed window | It is too large for a slow disk, and too small for distant replicas. |
| Always pacing | A run that is alone would lose rate and gain nothing. |
| Stopping paced runs while a flush is behind | Their calls keep their slots while their records wait, so the other runs would get none. |

For that last reason a worker also frees those slots one by one. It used to free them all at once when its backlog fell below the limit, and none in between.

The same two towns on an idle machine, with 17 cores, one disk and 5,000 slots. The commits alternated. The new one also
[compresses](compression.md), and the two changes were not measured separately. `BenchmarkSmallTownBesideHeavyRun` has a similar workload.

| | Fourth release | Now |
| --- | --- | --- |
| Small town alone, steps/s | 19.1, 19.0, 19.0 | 18.8, 18.9, 19.1 |
| Beside the heavy run | 0.4, 0.3, 0.5 | 16.4, 16.4, 16.8 |
| Its median wait, ms | 2,326, 2,984, 1,837 | 10.6, 10.2, 9.8 |
| Its 99th percentile, ms | 4,044, 4,722, 2,627 | 25, 22, 24 |
| Heavy run, agent steps/s | 2,531, 2,590, 2,562 | 5,041, 4,924, 4,899 |

The heavy run now nearly fills its slots, so this does not show what pacing costs a run that the disk limits.

**Limits.** A backlog from before the pacing stays in the common stream, so a small town that starts beside a heavy run is slow for its first seconds.
A slow follower's flush is noticed only as latency. Submissions and restores are not paced.

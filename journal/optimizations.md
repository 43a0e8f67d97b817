# Optimizations, each timed by itself

## Problem

Seven optimizations had been timed only together, or on an overloaded machine. One stays if it gains at least 3% by itself.
The highest rate had also fallen by 6% between de8214a and fe5f7f6.

## Method

`outstep bench` on an idle 32-core AMD EPYC virtual machine with 3 servers. Every completed run equals lockstep. The variants of a
series are one binary with a switch, run in turn for three rounds. Each series had its own machine, so compare only within one.
Equal runs differ by about 5%. CPU is in µs a step, summed over a role's processes; rates are in thousands of steps/s.

| Workload | Scenario | Workers x slots | Time scale |
| --- | --- | --- | --- |
| Town | `town.yaml`, 300 B records | 8 x 256 | 0 |
| Slow town | The same, 3 steps | 8 x 200 | 0.1 |
| One-slot | The same, 6 steps | 1,000 x 1 | 0.1 |
| 8 KiB | `--agents 10000 --record-bytes 8192 --steps 5` | 8 x 256 | 0 |
| Crowd | `crowd.yaml` | 150 x 20 | 0 |
| Plaza | `festival.yaml` with the plaza full from step 0 | 100 x 20 | 0 |

## Decisions

| Optimization | Gain by itself | Series | Decision |
| --- | --- | --- | --- |
| Server's heap ballast | 12% of server CPU and no rate, for 300 MiB | 1 | Kept |
| Worker's heap ballast | 6% of worker CPU and no rate, for 70 to 130 MiB | 1 | Kept |
| Direct local reads | 45% of a point read's median; nothing for export | 1, 2 | Kept |
| Pooled neighbor slices (`taskPool`) | 17% of server CPU in a crowd | 1 | Restored, in the driver |
| Finer gRPC buffer pool | Nothing; 1% of a server's profile | 1, 3 | Deleted, also after [later measurements](peak-rate.md) |
| Deferred commit notices | 2% of server CPU | 1, 3 | Deleted, then restored after [later measurements](peak-rate.md) |
| `prefetchSets` | Nothing | 1 | Stays deleted |
| New: a reused 256 KiB buffer for writing large requests | 5% of a crowd's rate | 2 | Kept |
| New: yielding before a worker sends reports or records | At most 2% of worker CPU | 2, 4 | Rejected |
| New: request headers as a map literal | 1% of worker CPU | 2, 4 | Rejected |
| New: a thread locked to the scheduling goroutine; 2 partial log entries instead of 4 | Within the noise | 4 | Rejected; 2 entries adopted after [later measurements](peak-rate.md) |

## Series 1: 9f58aa9, and de8214a for the crowd and the plaza

Town has 30 steps, the crowd and the plaza 12. The order was fixed, and later variants tended to be faster, so the rates here
prove little. Series 2 to 4 shuffle the order.

| Workload | Without | Rate | Server CPU | Worker CPU | Export, thousand records/s |
| --- | --- | --- | --- | --- | --- |
| Town | | 84.0, 85.1, 84.0 | 58.6, 56.1, 57.0 | 128, 123, 127 | 2,287, 1,782, 1,838 |
| | Server's ballast | 85.1, 74.8, 86.5 | 64.8, 68.4, 63.0 | 121, 133, 118 | |
| | Worker's ballast | 86.2, 84.5, 84.0 | 55.9, 56.9, 57.6 | 132, 133, 135 | |
| | Buffer pool | 92.5, 73.8, 93.7 | 54.8, 60.7, 54.7 | 117, 135, 115 | |
| | Local reads | 93.2, 67.5, 92.2 | 54.1, 63.2, 55.5 | 117, 141, 118 | 2,170, 1,659, 2,394 |
| 8 KiB | | 15.1, 15.1, 15.7 | 568, 544, 537 | 320, 327, 332 | 116, 94, 94 |
| | Buffer pool | 15.3, 16.0, 15.7 | 545, 530, 544 | 319, 334, 333 | 103, 103, 112 |
| | Local reads | 17.0, 16.2, 16.0 | 505, 528, 529 | 299, 328, 318 | 103, 91, 105 |
| Slow town | | 12.9, 12.8, 12.9 | 369, 383, 377 | 279, 292, 289 | |
| | Deferred notices | 12.8, 12.9, 12.9 | 365, 401, 387 | 295, 293, 276 | |
| Crowd | | 7.1, 7.7, 8.4 | 568, 506, 481 | 2,540, 2,096, 2,102 | |
| | `taskPool` | 7.0, 7.5, 7.1 | 642, 602, 627 | 2,313, 2,153, 2,258 | |
| | `prefetchSets` | 8.7, 9.0, 9.2 | 551, 526, 517 | 2,043, 1,935, 1,925 | |
| Plaza | | 38.3, 38.6, 40.6 | 133, 131, 125 | 297, 288, 281 | |
| | `taskPool` | 39.3, 54.0 | 134, 99 | 291, 244 | |
| | `prefetchSets` | 51.3, 40.4, 57.9 | 103, 127, 92 | 246, 276, 226 | |

The first plaza run without `taskPool` reached a timeout of 40 s. Its log was not kept.

## Series 2: 9837607

Town has 25 steps, or 15 with `--read-latency`; the crowd has 10.

| Workload | Variant | Rate | Server CPU | Worker CPU |
| --- | --- | --- | --- | --- |
| Town | de8214a | 107.6, 109.1, 109.6 | 47.2, 46.1, 46.9 | 102, 98, 98 |
| | Unchanged | 95.9, 100.5, 105.1 | 57.1, 54.4, 53.2 | 110, 106, 102 |
| | Yield before reports | 96.6, 103.8, 103.1 | 58.1, 53.2, 55.2 | 107, 101, 102 |
| | Yield before records | 96.4, 101.0, 102.8 | 57.1, 55.3, 54.1 | 109, 104, 104 |
| | Both yields | 97.5, 102.6, 101.1 | 57.6, 53.8, 54.5 | 106, 102, 104 |
| | Header literal | 98.3, 100.9, 101.1 | 57.2, 56.3, 56.7 | 107, 103, 104 |
| Crowd | de8214a | 9.6, 10.1, 10.3 | 463, 420, 413 | 1,895, 1,770, 1,750 |
| | Unchanged | 10.0, 10.7, 10.4 | 464, 425, 437 | 1,748, 1,602, 1,617 |
| | Reused write buffer | 10.6, 11.1, 10.9 | 432, 406, 428 | 1,590, 1,543, 1,567 |

| Point read in the town, ms | p50 | p99 |
| --- | --- | --- |
| Direct | 2.0, 1.9, 1.8 | 12.8, 9.8, 9.7 |
| Over loopback gRPC | 3.5, 3.4, 3.6 | 14.9, 14.0, 11.6 |

## Series 3 and 4: 3067b6e, town, 25 steps

| Series | Variant | Rate | Server CPU | Worker CPU |
| --- | --- | --- | --- | --- |
| 3 | de8214a | 114.9, 105.8, 113.8 | 44.6, 48.5, 44.8 | 95, 101, 95 |
| | de8214a with 4 stubs | 102.2, 97.0, 103.6 | 43.7, 46.4, 43.1 | 97, 100, 95 |
| | Unchanged | 102.3, 100.3, 99.7 | 52.8, 53.2, 55.2 | 103, 105, 106 |
| | Without deferred notices | 99.8, 101.7, 104.0 | 56.3, 54.1, 53.8 | 105, 104, 103 |
| | With the buffer pool | 96.2, 98.7, 105.7 | 54.9, 54.3, 50.0 | 110, 107, 101 |
| | 3 threads a worker instead of 2 | 96.8, 96.8, 104.8 | 56.4, 56.1, 52.1 | 117, 119, 111 |
| | 4 stubs | 92.8, 92.6, 97.3 | 50.8, 52.5, 48.6 | 106, 106, 104 |
| 4 | de8214a | 93.2, 93.1, 93.1 | 54.1, 54.0, 54.4 | 115, 112, 113 |
| | Unchanged | 70.1, 86.7, 88.7 | 72.5, 61.5, 60.8 | 138, 119, 118 |
| | Locked thread | 80.6, 93.4, 88.2 | 66.2, 58.5, 62.9 | 125, 109, 118 |
| | 2 partial entries | 77.3, 86.8, 90.7 | 62.9, 60.6, 59.1 | 127, 119, 115 |
| | Both yields and the header literal | 87.4, 84.4, 88.3 | 59.1, 62.1, 61.3 | 118, 119, 117 |

The host withheld CPU time during the first round of series 4.

## Result: 3ea88d4 against de8214a

| Workload | Figure | de8214a | 3ea88d4 |
| --- | --- | --- | --- |
| Town, 60 steps | Rate | 104.4, 96.9, 70.6 | **91.4, 89.8, 94.3** |
| | Server CPU | 49.9, 51.9, 56.7 | 59.7, 59.0, 57.6 |
| | Worker CPU | 104, 109, 125 | 112, 113, 107 |
| | Verify, million records/s | 1.66, 1.58, 1.55 | **1.51, 1.24, 1.28** |
| Crowd, 10 steps | Rate | 9.2, 9.6, 8.5 | 9.6, 10.5, 10.0 |
| 8 KiB | Rate | 15.5, 16.5, 17.3 | 17.6, 15.8, 16.7 |
| | Verify, thousand records/s | 46, 58, 57 | 103, 100, 123 |
| One-slot | Efficiency | 0.925, 0.893, 0.921 | 0.913, 0.912, 0.913 |
| | Server CPU | 491, 482, 474 | **621, 612, 610** |

The host withheld CPU time during the third round of de8214a. Over series 2 to 4 and this one, **the town's highest rate remains
6% to 12% below de8214a**. It uses 24 of the 32 virtual cores, and follows the CPU time of all processes together: neither more stubs
nor more worker threads raise it.

Profiles of both versions, side by side on a loaded machine, show no single cause. The scheduling goroutine went from 5.9 to 7.2 µs
a step, mostly in placing calls, affinity and handling reports. A worker spends half of its time in `net/http` and its system calls,
12% in allocation and 7% in the call table. The servers' extra CPU with one-slot workers had not been profiled.
[Recovering the highest rate](peak-rate.md) continues from here.

## Wrong guesses

- Series 2 suggested that deleting deferred notices had cost 15% of server CPU, so they were restored. Series 3 refuted that.
- On a loaded machine the two yields saved 11% to 17% of server CPU. On an idle one they save none.
- Copying a verifier's batch into one buffer (9837607) was to remove cache misses from the goroutine that sets the pace. It was not
  timed by itself, and did not close the gap. That goroutine also reads and decodes the stream, which is 58% of its time.

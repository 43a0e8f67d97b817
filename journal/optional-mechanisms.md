# Which optimizations pay

## Problem

Many optimizations had been timed on earlier commits, on loaded machines, or only together. Each costs code that every later change must
respect. We removed them in order of increasing gain, and allowed a total loss of 3% in a full-size run and in the highest rate.

## Method

One build of eff135c had a switch for each mechanism. Three clusters of three servers and four worker machines, all 8-core virtual machines,
ran the variants in shuffled order with `outstep bench`. Every record equalled lockstep, and no call was repeated. The model answers at
once, on 16 x 512 slots. The workloads are `town` for 120 steps, `daily` for 288, `crowd` for 40 and `scale/million` for 5.

The hosts withheld up to 3 of a leader's 8 cores, so equal runs differ by up to 40%, and **a loss of 3% is below the resolution**.
Cells are the median and range of thousands of steps a second.

## Each mechanism alone

| Without | Runs | Town | Daily | Crowd | Million | Decision |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 9 | 153 (123 to 177) | 428 (337 to 526) | 16.9 (13.4 to 18.8) | 158 (149 to 191) | |
| The free list of calls | 3 | 161 (153 to 163) | 455 (441 to 456) | 19.2 (18.5 to 19.8) | 173 (142 to 180) | Deleted in ae98c2f |
| The store's write buffer | 3 | 157 (151 to 167) | 477 (449 to 483) | 18.3 (17.7 to 19.6) | 167 (163 to 167) | Deleted in 14fce8b, [restored](third-release-timing.md) in 03ac1c1 |
| `getUsableGain` | 3 | 155 (138 to 155) | 448 (325 to 457) | 16.3 (15.5 to 18.1) | 171 (162 to 172) | [Deleted with its causes](gpu-order.md) |
| Deferred commit notices | 3 | 163 (154 to 178) | 474 (457 to 478) | 14.9 (13.4 to 19.4) | 160 (154 to 165) | Kept: see the main job |
| Pools of steps and messages | 3 | 159 (158 to 166) | 450 (444 to 477) | 18.2 (17.2 to 18.6) | 156 (148 to 171) | Kept: ten lines, and part of the combined loss |
| Pacing of messages | 3 | 156 (135 to 169) | 415 (238 to 447) | 15.8 (7.7 to 18.5) | 160 (91 to 167) | Kept: [it acts on 12 servers](coordinator-cost.md#messages), where it was not timed again |
| Pacing of moves | 3 | 156 (150 to 165) | 427 (384 to 454) | 18.7 (15.0 to 20.0) | 163 (149 to 179) | Kept: see long runs |
| The worker's pools | 3 | 156 (151 to 156) | 423 (383 to 456) | **13.4** (12.1 to 15.2) | 169 (158 to 188) | Kept |
| The pool of neighbor lists | 3 | 160 (158 to 162) | 434 (421 to 484) | **12.5** (11.8 to 13.4) | 166 (158 to 180) | Kept |
| Tiles and `forkjoin` | 3 | 154 (145 to 156) | **375** (287 to 404) | **13.3** (13.3 to 14.8) | 163 (159 to 171) | Kept |
| Prefetch instructions | 3 | **133** (107 to 142) | **349** (283 to 391) | 15.4 (12.2 to 19.0) | **140** (140 to 147) | Kept |

The batch search never acts on a backend that answers, so it was not timed. It went with [the first admission controller](admission-control.md).

## Tiles: deleted, then restored

We expected tiles to go, since they had been credited with 0 to 10%, and wrote the scoreboard without them (5642d97). It needs no
output lists and no merges. But tiles also sort each batch by area, and `forkjoin` also builds the neighbor lists of tasks, so we tried to keep
only those two cheap parts.

| Variant | Runs | Town | Daily | Crowd |
| --- | --- | --- | --- | --- |
| eff135c | 6 | 160 (155 to 177) | 431 (397 to 503) | 17.9 (17.1 to 18.5) |
| No tiles | 3 | 156 (130 to 162) | 349 (332 to 354) | 12.3 (12.0 to 12.6) |
| No tiles, but batches sorted by area | 6 | 152 (142 to 161) | 356 (317 to 389) | 12.5 (11.9 to 13.6) |
| The same, and tasks built in parallel | 6 | 152 (140 to 172) | 366 (316 to 406) | 17.7 (15.5 to 19.4) |
| Tiles, but no free list, write buffer, notices, pools of steps and messages, or paced moves | 6 | 159 (143 to 166) | 438 (370 to 459) | 18.4 (14.8 to 19.2) |

Sorting gains nothing. Parallel tasks recover the crowd, but the town still loses about 5% and `daily` 15%. That exceeds the limit, so tiles stay.
The last row keeps the rate, but takes 10% more server CPU time: 41 µs a step against 38.

## The main job

`festival` for 40 steps on 100 x 200 slots at time scale 0.25, one run on each cluster. No variant changes the wall time.

| Without | Steps/s | Server CPU, µs a step |
| --- | --- | --- |
| Nothing | 14,946, 14,955, 14,841 | 228, 221, 191 |
| Deferred notices | 14,929, 14,901, 14,966 | 233, 224, 222 |
| The write buffer | 14,897, 14,880, 14,944 | 230, 205, 210 |
| Tiles | 14,962, 14,924, 14,924 | 231, 218, 214 |
| Tiles and the five of the last row above | 14,939, 14,802, 14,936 | 251, 205, 242 |

Deferred notices are 20 lines, and saved CPU time in each pair, as [they did before](peak-rate.md). That time limits a cluster with many small workers.

## Long runs with large memories

Moves are paced only for calls under 200 ms, such as those of rule-based agents, and the cost of a move grows with an agent's memory.
These are thousands of steps a second of `daily` on 16 x 64 slots, on each cluster.

| Agents, steps | With pacing | Without | Server CPU with, µs | Without |
| --- | --- | --- | --- | --- |
| 5,000, 1,500 | 196, 205, 175 | 194, 199, 168 | 27, 25, 26 | 30, 30, 31 |
| 4,000, 5,000 | 97, 152, 152 | 109, 128, 119 | 45, 35, 34 | 55, 50, 48 |

## Twelve servers

`scale/million` for 5 steps with 12 shards and 18 x 1,536 slots, in alternation, in thousands of calls a second. The runs include the creation of regions.

| Without | eff135c | Variant |
| --- | --- | --- |
| Tiles, the free list, the write buffer and the pools of steps and messages | 239, 271, 268 | 202, 231 |
| The free list and the write buffer | 238, 201, 221 | 225, 229, 175 |

The second row's rates overlap, but its servers took 107, 106 and 119 µs a call against 96, 106 and 102. So "no CPU time" in the message of
14fce8b was a wrong conclusion from three servers with one shard.

## The scoreboard's modes

cf43074 replaced four fields by a named mode, and put the regions behind `Delegation`. The digests of 1,000 simulation seeds are equal before and after it.
A separate package for regions was rejected, because a region is a scoreboard and would need most of its internals exported.

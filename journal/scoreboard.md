# The scoreboard's index

## Problem

One coordinator applies [the readiness rule](readiness-rule.md) for the whole cluster, so its cost per step caps the
cluster's rate. The target was 3 µs a step, plus the neighbors listed. The reach of a laggard ranges from R to R + 64v,
worlds from 1 to 2^30 wide, and all agents may stand on one point, so no fixed grid fits.

## Design

- **One quadtree of current states**, in which each node knows its lowest clock. A search skips every node that has no
  laggard or whose slowest agent cannot reach the center, so its cost does not grow with the skew.
- **The same tree gives neighbor lists.** Once no laggard reaches an agent, no input needs its earlier states (`history.go` has the
  proof). An entry therefore holds two positions and the steps that they cover, and no pointer. A step overwrites it in place.
- **An archive has the exceptions**: a period that never wakes, `max_neighbors`, and feeds that are out of order. A path takes one entry
  for 8 steps, or one for each step where those entries get dense. A stay takes none until it ends.
- **Each node knows its latest change**, so the wake test of an agent that stays skips quiet areas.
- **Below one unit, nodes split by agent index.** Leaves stay small for coincident agents, and the tie-break of
  `max_neighbors` prunes like a distance.
- **A blocked agent waits for one random blocker.** With a fixed choice, a crowd whose calls end in that order is rechecked
  after every call. With a random one, 3,000 agents that all see each other need 7.1 searches a step, and a town 2.

## Replacing a quadtree for each step

Until 3358db8, neighbor lists came from one append-only quadtree for each step. An idle step then cost an insertion and up to three
searches. We first planned entries that last while an agent stays near one point, before we saw that the rule itself bounds the history.

`go test -run '^$' -bench Load -benchtime 1x -cpu 8 ./internal/schedule/scoreboard`, one run on an idle 8-core virtual machine.
The new heap sizes are from a separate run.

| Agents, skew | Replay, s | Cut check and first release, ms | The same on one core | Heap, MiB |
| --- | --- | --- | --- | --- |
| 200,000, 64 | 6.7 → 1.1 | 377 → 24 | 95 | 632 → 61 |
| 1,000,000, 2 | 2.5 → 0.2 | 465 → 113 | 426 | 282 → 199 |
| 1,000,000, 64 | 94 → 8.2 | 2,027 → 194 | 476 | 3,243 → 314 |

[sharding.md](sharding.md#result) has the gains in running towns. **Crowds and `max_neighbors` pay for them**, because a neighbor's
public value, and an archived position, are now read from its history. In µs for a batch of one step, two runs on a loaded machine:

| Case | Before | After |
| --- | --- | --- |
| Sparse | 2.1, 2.5 | 2.0, 2.2 |
| Plaza | 2.5, 2.7 | 2.4, 2.5 |
| Plaza, nearest 8 | 3.1, 3.9 | 6.0, 6.2 |
| 3,000 all visible | 17, 17 | 35, 40 |
| All visible, nearest 8 | 5.2, 5.4 | 7.5, 7.8 |

In a whole cluster, a crowd keeps its rate and its servers use 15% more CPU time. Three alternating runs of `outstep bench examples/crowd.yaml --steps 10
--time-scale 0 --workers 150 --slots 20` on a nearly idle 32-core virtual machine:

| Commit | Steps/s | Server CPU, µs a step | Worker CPU, µs a step |
| --- | --- | --- | --- |
| de8214a | 9,412, 9,897, 9,745 | 453, 432, 453 | 1,929, 1,888, 1,890 |
| 4211a44 | 9,885, 9,732, 9,752 | 524, 502, 512 | 1,720, 1,771, 1,768 |

Preloading each tile's leaves, and leaves of 16 entries, gained nothing beyond the noise and were dropped. A branch-free scan for
neighbors was also within the noise, and stayed. Preloading the coordinator's values cut the time to take in events by 11% to 27% in single runs.

We planted twelve bugs in the new code, and the property tests caught ten. The other two shortened the margin within which
`max_neighbors` keeps a history, and now have a test each.

## The cost of remote effects

Rooms, follows and travel are in side tables that other runs never allocate. `BenchmarkLoad` has the same heap before (7972a3c) and
after (7ff164f). `BenchmarkStep`, in µs, as the median and range of nine alternating runs on a 32-core AMD EPYC virtual machine:

| Case | Before | After |
| --- | --- | --- |
| Sparse | 2.02 (1.79 to 2.40) | 2.01 (1.73 to 2.68) |
| Plaza | 2.28 (2.15 to 2.49) | 2.41 (2.16 to 2.67) |
| Plaza, nearest 8 | 4.93 (4.30 to 5.21) | 4.97 (4.62 to 5.56) |
| Skew 64 | 1.90 (1.76 to 2.06) | 1.91 (1.79 to 2.13) |
| All visible, nearest 8 | 7.78 (7.02 to 9.58) | 8.17 (7.29 to 9.07) |

`BenchmarkRemoteEffects`, in µs a step, as the range of three runs with `-cpu 8`. A follower follows one hub and up to eight others.

| Agents, regions | Effect | Coordinator | All regions |
| --- | --- | --- | --- |
| 100,000, 0 | None | 0.9 to 1.5 | |
| | Rooms | 1.5 to 2.0 | |
| | Follows | 3.6 to 4.7 | |
| | Messages | 1.0 to 1.5 | |
| 100,000, 2 | None | 0.4 to 0.5 | 1.8 to 2.0 |
| | Follows | 0.9 to 1.4 | 4.7 to 6.6 |
| 1,000,000, 11 | None | 0.5 to 0.8 | 2.1 to 3.5 |
| | Messages | 0.5 to 0.8 | 1.9 to 3.2 |

## Measurements of the first index

`go test -run '^$' -bench Step -cpu 2 ./internal/schedule/scoreboard`, in µs for one save, its readiness checks and one neighbor
list, on an AMD EPYC virtual machine. The idle columns are single runs; the last is three runs at a load average above 200.

| Case | Neighbors | First version, idle | Branch-free tests, idle | The same, overloaded |
| --- | --- | --- | --- | --- |
| Sparse, 20,000 agents | 1.6 | 2.3 | 1.9 | 3.0 to 3.8 |
| With a plaza of 3,000 | 10 | 2.8 | 2.4 | 3.6 to 4.4 |
| Skew 64 | 1.6 | 3.3 | 2.1 | 3.4 to 4.0 |
| Skew 64, v = R | 1.6 | 4.2 | 2.2 | 3.3 to 3.9 |
| 3,000 all visible | 2,999 | 21 | 20 | 20 to 23 |
| 1,000,000 agents | 1.3 | 4.8 | 3.8 | 7.5 to 9.7 |
| Plaza, nearest 8 | 1.8 | 3.8 | 3.1 | 4.8 to 5.2 |
| All visible, nearest 8 | 8 | 5.5 | 7.6 | 7.8 to 8.4 |
| 20,000 on one point, nearest 8 | 8 | 9.2 | 12 | 13 to 19 |

The first version branched on each child and entry, with outcomes close to random. Computing all four children's tests as
sign bits won in towns, and lost in the last two rows, where the first child tried usually ends the search. We kept it.
Leaves of 16, 32 and 64 entries differed by 4% in the sparse case, and 16 was 12% slower at a million agents.

## A million agents in the first index

This case missed the target. Its profile is spread over the first access to each node and leaf, so we take it to be bound
by memory latency.

| Attempt | Result | Kept |
| --- | --- | --- |
| Walk the trees for 64 agents at once, to overlap their misses (commit 05c28e6) | 26% to 32% less time in the benchmark, nearly all of it from preloading before saves. That part changed nothing on a real cluster: 96,210 steps/s against 96,183. | No |
| Huge pages for the heap, on top of that | From 16% slower to 15% faster in six noisy pairs | No |
| Start the steps of one number region by region instead of first in, first out | 3% to 12% in the planner on an overloaded machine. On a real cluster, 106,000 steps/s against 74,000. | From 50,000 agents |

The real cluster had 6 servers and 6 worker machines of 8 cores, 6 shards, 24,576 slots, 300 B records and a model without
latency. Each variant ran once, for 4 steps; the last row compares the second to fifth tenth of the runs. Both of its runs
still had the remaining preloading, worth 1% to 6% in the benchmark. So the benchmarks ranked the two ideas the wrong way
round: the scoreboard's own ends calls in random order, which the dispatcher is free to avoid.

The first profile of that cluster also showed 43% of the loop in status requests, which visited every agent to name the
oldest calls. They now visit only calls, backoffs and the head of the ready queue.

# Temporal blocking

[gpu-order](gpu-order.md) later doubled the depth, and changed the sampler and the affinity of cold steps.

## Problem

With an LRU prefix cache of a quarter of the town, lowest step first has no hits: 20,000 other calls separate two calls
of an agent. The scheduler is free to reorder, but it knows neither the cache's size nor whether there is one.

**Roofline.** With a hit at 0.35 of a miss, a world step of `festival` on 1,000 slots takes 19.9 s × (0.35 + 0.65 × misses).
The skew limit forces about one miss in 64 steps, so the bound is 2.8x. Blocks of 16 allow 2.55x. The rest is the
working set: an agent waits for its slowest neighbor, so 1,000 slots need some 3,000 to 5,000 active agents.

## Orders

Commit de38a81 has all of them behind `ORDER_*` variables. The figures are from the planner, before admission control:
`festival`, 300 steps, seed 42, 50 workers of 20 slots, 20 endpoints. Each row changes one thing in the bold one.
Lag is the mean clock minus `min_step`, and rest the longest time without a new snapshot, both with 5,000 cached agents.

| Order | s/step, 5,000 cached | 2,500 cached | Lag, mean / max | Rest, s | Rebuild at max lag, ms |
| --- | --- | --- | --- | --- | --- |
| Lowest step | 19.94 | 19.94 | 0.8 / 1.4 | 26 | 13 |
| Blocks of 4 | 11.12 | 13.56 | 2.8 / 4.5 | 47 | 28 |
| Blocks of 8 | 9.44 | 12.56 | 5.0 / 8.4 | 73 | 54 |
| **Blocks of 16; warm steps by MRU, cold ones along a Hilbert curve** | **8.54** | **12.35** | 8.9 / 16 | 125 | 109 |
| Blocks of 32 | 8.30 | 12.49 | 16.5 / 30 | 229 | 182 |
| Blocks of 64 | 8.28 | 12.91 | 29.4 / 60 | 447 | 357 |
| Warm steps along the curve | 8.57 | 12.41 | 9.0 / 16 | 125 | 109 |
| Warm steps by LRU | 8.52 | 12.42 | 8.9 / 16 | 125 | 109 |
| Warm steps before older blocks | 8.51 | 12.30 | 9.1 / 16 | 125 | 109 |
| A straight wavefront instead of the curve | 8.57 | 12.41 | 8.4 / 16 | 129 | 109 |
| A curve that reverses at each block | 8.44 | 12.37 | 9.0 / 16 | 125 | 109 |
| Cold steps that block a warm agent first | 9.12 | 13.30 | 9.0 / 16 | 132 | 109 |
| Crowds first (kept) | 8.57 | 12.30 | 8.7 / 16 | 133 | 109 |
| No prefetch (kept) | 8.52 | 12.12 | 8.9 / 16 | 125 | 109 |
| Every warm step waits for its worker | 8.84 | 14.14 | 8.9 / 16 | 125 | 109 |

Rebuild is the CPU time to load a scoreboard of 20,000 agents with that lag, measured once for each depth on a loaded
machine. A failover also reads those 20,000 × lag records from the shards, which is not included. Blocks of 32 gain 3%
in one column, lose 1% in the other, and double both costs, so 16 is the limit.

Tiles need no explicit shape. The readiness rule stops each agent at the edge of its dependency cone, so the curve yields
trapezoids and the wavefront a skewed tile.

- **MRU matters only when the cache is tight.** With 48 agents, 4 slots, a cache of 12 and 30 steps, over three seeds:
  MRU 7.3 to 8.2 s/step, the curve 8.7 to 9.8, deepest step 9.0 to 10.1, LRU 9.9 to 11.4, no blocks 11.7 to 12.3.
- **Wrong guess: follow the blockers.** Starting the cold agent that a warm one waits for seemed ideal, and lost 7%.
  Probably the active region grows along chains of neighbors and loses its compact shape.
- **Wrong guess: start the curve at the crowd.** The plaza is at the world's center, which the curve passes three times,
  far apart. So crowds and the cells around them are taken out of the curve. On `plaza` with 2,000 slots and 8,000 cached
  agents that gives 5.98 s instead of 6.13. Counting 32 agents as a crowd, not 128, costs 4% on `festival`.
- **Reversing** gains 1%, but would put the crowds last in every other block.
- **Idling slots** to shrink the working set loses: 700 slots hit 75% instead of 59% with 2,500 cached, and take 14.55 s.
- **Prefetch** delays a task, and its neighbors age meanwhile. On one-slot workers `town` takes 10.69 s with it and 8.32
  without. It stays on only for workers of 16 slots and calls below 100 ms, where a round trip costs more.
- **The last block** leaves slots idle. Without a cache, forced blocks of 16 lose 2.8% on 80 steps of `town`, and nothing if
  they shrink toward the end. But each further block costs a miss for each agent: on 28 steps with a cache, always
  shrinking takes 9.69 s, and weighing the two costs 8.89.

## Blocking only when it pays

Without a cache, blocks make the main job's snapshots rest for 304 s instead of 26 s, for nothing. So the dispatcher
measures the gain from latencies, which every server provides. Two plain means would mislead, because fast calls report
first and load varies. It therefore pairs a warm call with a cold one that started just before. Without a cache the two are
exchangeable, whatever the distribution. A few dozen pairs find a ratio of 0.35, and in the town of 48 agents `auto` was
exactly as fast as forced blocks.

The first pairs could be a whole block apart, so steps that get faster with the time of day looked like a cache, and
deeper blocks amplified that. A pair is now at most one step apart. What remains is a brief false gain after a sharp drop.

The two calls are not quite exchangeable either: an agent without neighbors is ready sooner, so it is more often the warm one.
With half of 1,000 agents isolated and twice as fast, 64 slots and no cache, the false gain is 0.02 to 0.04, or blocks of 2 or 3 steps.
Accepting only cold calls that had been ready in time to be warm left about 0.02. That did not justify the state, and was dropped.

On the plain stub, `auto` was within 0.5% of `lowest_step` on `festival`, `town` and `plaza` at 1,000, 4,000 and 20,000
slots with 5 and 60 steps, and on `quickstart`. With hedging and prediction on `plaza` at 20,000 slots, four seeds ranged
from 1.8% faster to 0.8% slower than the previous commit.

## Affinity

Rendezvous hashing gives each agent a home that needs no stored state. A warm step whose endpoint is full is parked, and an
open endpoint takes a cold step meanwhile, so slow endpoints end up with fewer agents. With 1, 4, 20 and 250 endpoints that
cache 5,000 agents in all, 64 steps of `town` take 8.27, 8.27, 8.27 and 8.34 s each.

Hashing was first unconditional. With finite endpoints, no cache and as many slots as capacity, it lost 2% to 7% against
rotation, despite its load bound. Now it starts when a cache is measured. It stays on after that, because caches that
together hold the whole town show no gain once affinity works; that case takes 7.27 s.

Waiting for the last worker raises its share of an agent's calls from 2% to 93%, but costs up to 14%, as the table shows.
So only agents whose `private` must be fetched wait, one for each 8 slots, which costs 0.9% at most.

Exempting every recently called agent from the load bound, to protect the critical path at the end of a run, changed
short runs by -10% to +6% depending on the seed, and was dropped.

A separate array of affinities cost two CPU cache misses a step, 5% of the planner's profile. It is now part of `agentState`.

## Other towns

Speedup over lowest step first on 64 steps of `town`, with 1,000 slots and 5,000 cached agents unless stated:

| Change | Speedup | Change | Speedup |
| --- | --- | --- | --- |
| None | 2.42 | A quarter of the density | 2.45 |
| 1,000 cached | 1.17 | 4 times the density | 1.72 |
| 1,500 cached | 1.35 | The same, 2,500 cached | 1.21 |
| 2,500 cached | 1.69 | 16 times the density | 1.24 |
| 10,000 cached | 2.45 | `max_speed` equal to `radius` | 1.78 |
| A hit takes 0.6 | 1.53 | `max_skew: 8` | 1.86 |
| A hit takes 0.9 | 1.05 | 80% idle steps | 1.48 |
| `plaza` | 2.06 | `plaza`, 2,500 cached | 1.57 |

The whole `festival` with seeds 42, 1 and 2 takes 8.45, 8.50 and 8.48 s a step with 5,000 cached agents, and 12.08, 12.12 and
12.20 with 2,500.

When the backend is the limit, each call that queues there enlarges the working set. So admission control now keeps a
tighter window once a cache is found. Speedups with the window of be8ecb1, and with that one:

| Town and backend | Before | After |
| --- | --- | --- |
| `town`; one endpoint runs 256 calls | 2.32 | 2.41 |
| `town`; 20 endpoints run 16 each | 2.12 | 2.19 |
| `town`; 20 endpoints run 50 each | 1.40 | 2.16 |
| 32 agents, 8 cached, 2 calls run, a hit takes 0.4; 8 steps | 1.10 | 1.29 |
| The same with 24 steps | 1.55 | 1.62 |

At time scale 0, four simultaneous pairs of real clusters on a loaded machine, with and without sampling and affinity,
differed by at most 1% in either direction, and no block began.

On real processes, a festival of 2,000 agents, 64 steps, 100 slots and time scale 0.1 took 69.8 s instead of 132.1 s, with 85%
hits and all records equal to lockstep. That is one run each, on a machine so loaded that a call had about 10 ms of overhead.

## Small towns

`BenchmarkSmallServer` in the planner has 32 walking agents, 2 server slots and a cache of 8. Here the time to *find* the cache matters, since a step
yields only a few pairs. Reported `cached_tokens` now count as a second signal. Median speedups of 21 seeds, with calls arriving out of order:

| Change | 8 steps | 16 steps | 24 steps |
| --- | --- | --- | --- |
| None | 1.06 | 1.31 | 1.38 |
| The window allows for the order of arrival | 1.33 | 1.55 | 1.57 |
| **And cached tokens (kept)** | **1.54** | **1.63** | **1.65** |
| And one block for the whole run | 1.54 | 1.68 | 1.65 |
| Or cached agents before older blocks | 1.54 | 1.63 | 1.65 |
| Or the lowest step whenever no cached agent is ready | 1.41 | 1.49 | 1.49 |

The last two were given the cache's size, and still gained nothing. A town of 16 with a cache of 4, which is one household, reaches only 1.24x.

## The festival on separate machines

At time scale 0.25 the speedups were 2.15x and 1.56x, against the planner's 2.35x and 1.65x, with the planner's hit rates. A hit then takes
under 100 ms, so the time between a response and the next call matters. One run each:

| Cached agents | Time scale | Commit | Hits | Wall time / time scale, s |
| --- | --- | --- | --- | --- |
| 5,000, `lowest_step` | 0.25 | | 0% | 12,132 |
| 5,000 | 0.25 | | 89% | 5,644 |
| 5,000 | 0.5 | 4b0ae8a | 89% | 5,217 |
| 5,000 | 1 | a3605d3 | 89% | 5,189 |
| 2,500 | 0.25 | | 62% | 7,756 |
| 2,500 | 0.5 | 4b0ae8a | 61% | 7,400 |

The runs had different machines, so the time scale is not the only difference.

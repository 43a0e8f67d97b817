# Reuse in forks

## Problem

A fork that changed 7 of 236 agents paid for all 6,263 calls again, although at most 170 could differ. A step whose request equals the
origin's should take the origin's response. That needs a proof of equality stronger than the stored 64-bit digest, a fork that never
depends on its origin, and a cost far below that of a call, also with 200 KB of `private` an agent.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | For | Against |
| --- | --- | --- |
| A worker looks up the origin's record and compares request digests | The smallest change | Rests on 64 bits. Needs the whole `private` to hash it, and a slot; limits, budgets and admission control would all have to be told afterwards that it was no call. |
| Store a SHA-256 of every request | A lookup is one read | Slows every ordinary run and adds 32 incompressible bytes to each record. Runs that exist have none. Still needs the whole request. |
| Taint: mark the edited agents and whoever sees a marked one | No comparison | Not exact: an agent that hears the same words from a changed neighbor, or that forgets, stays marked. Taint must also spread where a marked agent *would have been*, so it reads the origin anyway. |
| Copy the steps outside the edit's light cone at submission | No scheduler change | The cone grows by `radius + 2 * max_speed` a step, and covers the 2 km town in about 200 steps. |
| Records that refer to the origin's | No copy | Deleting or rewinding the origin would damage the fork, or need reference counts across runs. |
| **The coordinator compares each ready step with a window of the origin** | Exact; no slot; one sequential scan in stored form | Memory and CPU on the coordinator's server |

## How it works

The dispatcher withholds a ready step, so no call, recheck or prediction exists for it. The coordinator passes batches of such steps to
`server/reuse`, outside its loop. A miss is released, and a hit is saved through the queue of the spans. An ordinary run pays two
comparisons a step.

- **Neighbors.** Each of the fork's neighbors must have an equal state in the origin. The origin's neighbors are all agents up to some
  (distance, id), so one range count proves that it had no others, also if the fork has another `radius` or `max_neighbors`.
- **Large values.** Neither side holds the bytes. Unequal digests prove a miss. Otherwise both values are read and compared once. After that,
  equality follows by induction: a hit copies the origin's result. So the origin's delta is copied as it is, and no value is ever resolved.
  A copied delta keeps the origin's depth, so a chain that continues one of the fork's own can be up to twice as long as usual.
- **The request digest.** It covers the run's name, and recomputing it would need the whole `private`. So a reused record keeps it, and
  names the run that made the call. `verify` then checks, independently of the matcher, that the fork's lockstep input is the request that
  was really sent.
- **A changing origin.** Every batch that reads is bracketed by two reads of the shards' generations, so a window never mixes two
  histories. Steps above `min_step` are used only if the origin is paused and its cut was checked, because a scan of an advancing run can
  show a call without one of its neighbors, which would match a fork that removed that neighbor.
- **A model change.** Steps up to the change's `max_step + 1` are not reused. At first that bound was wrong for a running origin: `max_step` was
  read before the update, and calls of the previous model started until it was saved. The coordinator now raises `max_step` to its own clocks
  and starts no call during that commit. A lookup that overlaps the change is discarded.
- **A running origin.** The fork does not wait for it. Waiting would save calls, but a stuck origin would stall the fork. `submit` says so.

## Measurements

`BenchmarkForkWithReuse`: 20,000 agents of the daily town, 500 steps, 1,000 slots, time scale 0.03, 3 shards, an otherwise idle machine
with 32 cores. One run each, so the times have no range.

| Edited agent | Agents reached | Calls without reuse | With reuse | Calls saved | Wall time without | With | Time saved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At home at step 220, with 1 neighbor | 324 | 911,403 | 3,511 | 99.6% | 50.1 s | 23.3 s | 53% |
| In the plaza at step 140, with 221 neighbors | 4,429 | 1,020,533 | 342,171 | 66.5% | 56.2 s | 56.0 s | 0% |

Shorter runs on a loaded machine, with `GOMAXPROCS=6`:

| Steps, time scale | Edit | At home: calls, seconds | In the plaza: calls, seconds |
| --- | --- | --- | --- |
| 60, 0.01 | Memory only | 3,935 to 1; 5.0 to 8.5 | 321,806 to 36; 11.3 to 7.7 |
| 130, 0.02 | Speech and memory | 66,716 to 8; 4.6 to 4.2 | 346,158 to 95,263; 12.8 to 14.0 |

- A wrong guess: that any edit in the plaza spreads. An edited memory reached nobody in 60 steps, so the benchmark now edits speech too.
- The home fork is all overhead: 39,000 reused steps a second, or 430,000 with the idle ones. That beats 1,000 slots at the real latency
  about 40 times over, but loses to a handful of very fast calls.
- The plaza fork saves no time. The likely cause is that the crowd's chain of dependent calls is the critical path with or without reuse,
  and that each link now also waits for a lookup, behind the hits of its batch and behind scans. That has not been profiled.
- Untried: scanning ahead concurrently with lookups, answering misses before hits, and comparing the first large values in one merged scan
  instead of two point reads an agent.

## Checks of the tests

Accepting any subset of the origin's neighbors fails the end-to-end test through `verify`. Not rebasing a copied delta makes it time out.

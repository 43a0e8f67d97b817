# A pure core for the coordinator

## Problem

The coordinator was goroutines around the pure dispatcher, and the simulation ran a second, simpler coordinator. With the roster wait,
the catch-up wait and the pause barrier all deleted from the real one, the default tests still passed. One mutex serialized every change
of a run's state, so a barrier that waited for one run's request held up `cancel` and `submit` of all others for 23 s.

## Options

| Option | Result |
| --- | --- |
| Keep the goroutines and test them under `testing/synctest` | Virtual time, but the order of goroutines is not seeded, so a failure cannot be replayed. Not built. |
| One coroutine (`iter.Pull`) for each request, resumed by events | Reads like blocking code and is deterministic, but every abandoned core must stop its coroutines, and they hide the state from a test. Not built. |
| An explicit state enum for each request | The sequences are short and differ for each request, so the enums would outnumber the steps. Not built. |
| **Typed events in, an `Output` out, and callbacks inside** | Chosen. There are three things to wait for: `afterCommands`, `afterBarrier` and `afterLoad`. |

## Decisions

- **The catalog in memory runs ahead of shard 0.** Commands of one term apply in order, and a failure discards the core. So a change
  takes effect when it is proposed, and only replies and calls wait for the commit. That removed the lock instead of splitting it.
- **Operations are single attempts.** The core decides what to repeat, because a repeated command must sometimes differ: reopening a
  shard names the number of steps seen by then. The driver only adds the delay.
- **The catch-up wait became part of loading.** It used to read every shard's progress after the last announcement. With a fencing token
  no earlier result can be saved once the shards are opened, so the end of each feed's scan is the point to wait for.
- **The scoreboard is built once the feeds have caught up**, checked, and handed to the dispatcher. Earlier, the coordinator and the
  dispatcher shared it. Each shard is now read with one stream where there were two.

## CPU time of the scheduling goroutine

The profile is flat, and its top entries are first reads of an agent, a call or a leaf, which suggests cache misses. Placement is only 6%.
The figures are CPU time for each step, from five alternating 6 s profiles of each build: `outstep bench examples/town.yaml --workers 16
--slots 512 --stub-count 4 --shards 4 --time-scale 0`, on one 32-core machine that the run itself saturates.

| Change | Function | Before | After |
| --- | --- | --- | --- |
| Read the state of a batch's agents in a short loop first, so that the misses overlap | `applySteps` | 1.68 µs | 1.38 µs |
| Start a search at the node that encloses its reach | `AppendNeighbors` | 1.12 µs | 0.98 µs |
| The same for blockers (within the noise) | `findBlockerOfState` | 1.01 µs | 0.95 µs |
| All | `runLoop` | 7.69 µs | 6.94 µs |

The changed functions explain 0.5 µs of the 0.75; the rest may be noise. Two changes gained nothing and were dropped: the same preloading
for the calls in a worker's reports, and locking each outbox once for all tasks of a decision.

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

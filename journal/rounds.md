# Rounds: one scheduling loop on several cores

## Problem

With 1,000 runs on 4,000 workers, the loop saturated at 23,000 to 28,800 calls/s, and took 30 to 35 µs a step. [Many active runs](many-active-runs.md) proposed several
coordinator cores in one process, each with whole groups and whole workers.

## Why there is still one core

Checked against the code, that design keeps budgets and priorities exact, but not the rest:

- A slot idles beside another core's ready step until the allocator has drained and moved its worker.
- `calls_per_endpoint` and each measured capacity would be divided, and the parts would compete like separate clusters.
- A worker announces its counts of calls to one core, but the ledgers that need them after a failover may be in any.
- It saves no CPU time. At 23,000 calls/s the coordinator's machine was 73% busy, so the cost of a step had to fall anyway.

Most of the loop's time was cache misses, and half of it belonged to one run at a time. So the loop now batches by run, and shares that half out.

## Design

While workers collect their reports, and at least 16 runs are running, reports and feed messages wait for a round, every half report interval. To the rest of the `Core` that is
a slower network, so no promise depends on it. Every other event is handled at once, after the earlier reports of its session.

| Phase | Runs on |
| --- | --- |
| Reports, sorted by run, with the run, call, worker and next waiting call prefetched | The loop |
| Saved steps. Each run gets a share of the value budgets, and defers its changes of the call index and its cancels. | Several cores |
| Scoreboards, and the ready queues | Several cores |
| Starts, in the order of groups, priorities and runs | The loop |
| Inputs, and the sessions' outboxes | Several cores |

This replaces the deferred visits of runs with long queues.

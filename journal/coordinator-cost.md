# The coordinator's cost with 1,000,000 agents

## Problem

At 300,000 calls/s, an 8-core coordinator has 27 µs of CPU time for a call, and its scheduling goroutine 3.3 µs. That goroutine must also
never stop other runs for 50 ms. [sharding.md](sharding.md) covers the scoreboard, and this entry the rest.

## CPU time for a call

Profiles of the coordinator's server, with 6 shards on 6 servers, on a loaded 32-core machine. The first is of `town.yaml --agents 1000000`
and the second of `scale/million.yaml`, at different loads, so they only indicate where each change acts. µs for a call:

| Change | Function | Before | After |
| --- | --- | --- | --- |
| The [save delay](step-latency.md): 180 records in an apply instead of 25 | `Store.Apply` | 4.2 | 1.8 |
| | Go's scheduler | 3.2 | 1.4 |
| Read the ids and values of 8 tasks before encoding them | `sendMessages` | 4.8 | 2.9 |
| Read 16 queued agents ahead; both per-agent tables in 64 B instead of 72 | `startCalls` | 1.4 | 0.8 |
| All | The process | 33 | 21 |

Indexing calls by their consecutive ids instead of a map, and reading a message's calls ahead, then took the serial time of
`BenchmarkCore/million` from 3.06 to 2.28 µs (side by side, loaded). A later run under more load gave 2.73 µs.

On an idle 32-core machine with 12 servers, 12 shards and 8 x 512 slots, over 8 s of `scale/million.yaml` at f7e1582. The runs were
interrupted, so their records were not checked.

| Variant | Thousand calls/s | CPU of the coordinator's server, µs | Busy time of its loop, µs |
| --- | --- | --- | --- |
| 256 starts in a decision | 99, 110, 119 | 22.2, 20.1, 19.7 | 9.4, 8.6, 8.0 |
| 1,024, and 8 partial log entries | 116, 111, 119 | 18.9, 19.4, 19.3 | 8.2, 8.8, 8.1 |

The loop was busy for 94% to 97% of the time. That may be its limit, or only the effect of batches that shrink until it is always busy and
are then too small to fork. A loaded run had 120 to 160 starts in a decision, and the larger bound gained no clear rate, which suggests the
second. One machine cannot offer enough load to tell. 1,024 was not kept: an old run then takes more than its share of the free slots
before a new run's reservation has grown.

## Messages

With the index on other servers, 12 servers still made only 152,000 calls/s. The loop was always busy, and the process took 26 µs a call.
We expected the encoding to matter, and planned a compact format for tasks and reports. A local profile showed 0.7 µs for
sending a task, of which a part is marshaling, but only about 3 reports in a message, and 5 µs in gRPC's reader and writer and
Go's scheduler. So the format stayed, and messages became fewer.

The interval is 250 ns for each slot of the cluster, which bounds the idle share of slots whatever the latency of calls. We rejected, by
calculation only, an interval in proportion to the sessions: 20 workers of 20 slots with calls of 3 ms would lose 40%. Pacing also needs
a backlog and 25,000 calls/s, so neither a dependent call nor the main job's steady state meets it.

µs for a call, side by side on a loaded machine, one unchecked run each: 3 servers, 400,000 agents, and 16 x 1,250 slots whose
calls were replaced by a sleep of 1 ms. The two changes are one commit (e281a74), and are separated only by function.

| Change | Function | Before | After |
| --- | --- | --- | --- |
| Paced messages | Receiving reports | 2.2 | 0.7 |
| | gRPC's reader and writer | 3.6 | 1.9 |
| | Go's scheduler | 2.5 | 1.5 |
| One lock for an outbox and decision, copied neighbor lists | `executeOutput` | 0.21 | 0.23 |
| Both, and pooled messages without allocation | `sendMessages` | 3.9 | 2.6 |
| | Garbage collection | 2.0 | 1.0 |
| All | The process | 33.2 | 23.5 |

## Cache misses

A miss of the caches and the TLB takes about 370 ns on these virtual machines. The earlier preloading loops reached only the tables that are
indexed by agent, and regions added neighbor lists and public values behind pointers. `cpucache` follows such pointers in stages.

µs of the loop for a step in `BenchmarkCore`, with all five variants at once on an otherwise idle 8-core node, one run each. Each row includes those above it.

| Change | `million_regions` | `million_daily_regions` |
| --- | --- | --- |
| None | 4.47 | 0.72 |
| Prefetch instructions, for one event at a time, four events ahead (not committed) | 4.49 | 0.62 |
| The same in blocks of 16 events | 4.18 | 0.61 |
| A region is told of an unchanged public value without reading its step | 3.64 | 0.54 |
| Reused calls, `worker.waiting` without a search, worker queues that grow by 64 | 3.36 | 0.55 |

The second row was a wrong guess. We expected a prefetch to cost nothing, but a single one took 200 ns in the profile, presumably
for its page walk. In a block it takes 50 to 100 ns. The third row gained little because one remaining miss, that of the fourth, had overlapped
with those that it removed. `plaza` went from 5.5 to 5.1 µs and `daily` stayed at 2.3.

## On a cluster

Twelve 8-core servers and about 21,000 slots. Each row is a sample of 8 s from an interrupted run, so **no record was checked**.

| Code, worker nodes | Town | Thousand calls/s | Thousand steps/s | Loop busy | Limit |
| --- | --- | --- | --- | --- | --- |
| 0434e70, 7 | `million` | 152 | | 100% | The loop |
| The changes above, 7 | `million` | 296 | | 78% | Workers, at 7.1 of 8 cores |
| | With transparent huge pages | 256 | | 77% | Workers, at 6.9 cores |
| | With `GOGC=300` | 238 | | 100% | A false cache gain had begun a temporal block |
| | `million-daily`, lowest step 78 | 94 | 1,485 | 99% | The loop |
| With the three below, 10 | `million`, three samples | 191, 202, 223 | | 98% to 100% | Regions were recalled repeatedly after timeouts |
| | `million-daily`, lowest steps 32 and 88 | 113, 120 | 2,285, 630 | 99% to 100% | The loop, on a CPU for 73% to 83% of the time |
| | The same at step 130 | 31 | 131 | 97% | Rebuilding the index after a recall |

The last three rows ran on other machines, whose hosts withheld up to 1.8 cores of a server.

At 296,000 calls/s the process took 11.8 µs a call and the loop 2.5: the feed 0.67, starting calls 0.60, inputs 0.40, the regions'
releases 0.28, reports 0.25, and outboxes and the rest 0.27. The record store's 2.5 µs are as much as the loop's.

Huge pages gained 11% to 14% in a local replay, but doubled the time of its load, and gained nothing here. The row with `GOGC=300` says nothing about it.
Neither was kept. Those profiles led to three more uses of prefetching:

| Prefetched | Before | After |
| --- | --- | --- |
| The past states that `trim` reads, in `million-daily` | 14% of the loop | Not measured at the same step |
| The agents of a region's idle saves | 7% of the loop | Likewise |
| The lower levels of the heap of temporal blocks: `BenchmarkQueue`, three loaded runs side by side | 620 to 740 ns | 340 to 400 ns; 490 to 510 without `container/heap` alone |

## Work in proportion to the agents

| Operation on the loop | Replacement |
| --- | --- |
| Allocating the dispatcher's table, counting saved steps, listing the feeds' known clocks | `Mirror.Finish` does it beside the loop |
| Settling or canceling the calls of each agent | Visit the calls |
| Resetting failure counts at a resume | Visit the steps that have failed |
| Returning the value budgets | A running total |
| The live map | Pages of 32,768 agents |

`BenchmarkLargeSubmission` reports another run's longest interval without a call, in ms. The first two rows ran side by side.

| Code | Load average | By itself | Submission | Status | Pause | Resume | Map | Cancel |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 150 | 32 | 134 | 17 | 8 | 30 | 45 | 36 |
| After | 150 | 15 | 65 | 9 | 6 | 7 | 22 | 12 |
| After | 35 to 65 | 35 | 29 | 3 | 3 | 2 | 6 | 3 |

Two runs at 4211a44, on a nearly idle 32-core virtual machine with three servers on one disk, submitted in 6.3 to 6.4 s. The longest interval during the
submission was **741 ms in one and 7 ms in the other**. The map gave 14 and 26 ms, and every other column at most 4 ms.

Three visits of every agent remain: planning a temporal block, the scans of hedging and prediction, and one shard's clocks when its feed
reconnects. `Decide` also skips paused runs that have nothing to save, and sums the shards' progress once instead of at each feed message.

## Bulk copies stop the whole server

We blamed the shared disk for the 741 ms. That was wrong. On a loaded machine it recurred in five runs of five, without a write stall, and
a separate process that synced the same disk every 4 ms saw no such delay. Execution traces showed the cause:

1. `slices.Repeat` allocated the 64 MB value table, around the start of a garbage collection.
2. It filled the fresh pages in `runtime.typedslicecopy`, which cannot be preempted, for 194 and 730 ms.
3. The collection waited for that goroutine, and each goroutine that allocated, Raft's included, was parked in a mark assist.

`make` clears memory in preemptible chunks, unlike `append`, `slices.Grow` and `slices.Repeat`. A heap profile lists every allocation
above 2 MB. Four for each agent were of the second kind: that table, the ids, a step's queue and the partition buffer. None is now.

| Code | Load average | Longest interval during the submission, ms |
| --- | --- | --- |
| 7c99dd3 | 61 to 95 | 605, 737, 486, 507, 159 |
| Without the first three | 53 to 103 | 24, 20, 10, 12, 17, **55**, 13, 13 |
| Without all four | 40 to 44 | 14, 17, 11, 7 |
| The same (4ac6397), without instrumentation | 62 to 147 | 44, 22, 18, 11, **534**, 15, **58**, 28 |
| Traced, two benchmarks at once | 94 to 229 | 21 to 102 in 18 runs, 8 of them above 50 |
| Traced | 238 to 281 | 30 to 118 in 8 runs, and **936** |

The trace of the 936 ms has a second cause. The dispatcher began a temporal block, although the model has no cache, and moved the queued
steps of 1,000,000 agents into its heap in one decision. [regions.md](regions.md#wrong-guesses) has the fix.
The 534 ms has no trace. The map's column also exceeded 50 ms in some runs, up to
97 ms; that was not traced.

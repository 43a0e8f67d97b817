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
submission was **741 ms in one and 7 ms in the other**. The cause of the first is unknown. The map gave 14 and 26 ms, and every other column at most 4 ms.

Three visits of every agent remain: planning a temporal block, the scans of hedging and prediction, and one shard's clocks when its feed
reconnects. `Decide` also skips paused runs that have nothing to save, and sums the shards' progress once instead of at each feed message.

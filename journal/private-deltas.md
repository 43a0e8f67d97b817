# Deltas of private values

## Problem

A model service receives and returns an agent's whole `private` value, and every change was replicated and stored whole. An 8 B edit to
100 KiB, 200 agents and 100 steps wrote 11.7 GB. Each call also fetched the whole value from the shard's leader, and validated it twice.

All times are from a 32-core AMD EPYC virtual machine with a load average of 40 to 100.

## Codec

`go test ./internal/world/delta -run '^$' -bench . -cpu 1` has every alternative. The value is a list of 1,000 JSON objects, 200 KB. Cells are
bytes a delta / µs to encode one / ms to resolve a chain of 96, the best of three runs. Only the copy columns include a digest, at 8 B and about 12 µs.

| Change | Zstandard, old value as dictionary | Trim prefix and suffix | Trim, then Zstandard | **Copy and insert** | Copy, then Zstandard |
| --- | --- | --- | --- | --- | --- |
| Append an entry of 200 B | 141 / 978 / 0.4 | 208 / 3 / 0.2 | 153 / 8 / 0.4 | 204 / 20 / 0.1 | 170 / 25 / 0.3 |
| One edit of 8 B | 120 / 930 / 0.3 | 15 / 4 / 0.2 | 28 / 4 / 0.2 | 27 / 18 / 0.1 | 40 / 18 / 0.1 |
| Eight edits of 8 B, most with a shift | 252 / 981 / 0.5 | 155,466 / 12 / 0.4 | 219 / 873 / 0.6 | 115 / 25 / 0.4 | 128 / 29 / 0.4 |
| Drop the first entry and append one | 139 / 1,024 / 0.4 | 200,283 / 14 / 0.6 | 140 / 1,043 / 0.6 | 211 / 19 / 0.1 | 175 / 24 / 0.3 |
| Move ten entries to the end | 170 / 1,024 / 0.4 | 183,254 / 17 / 0.5 | 166 / 1,061 / 0.6 | 115 / 35 / 0.6 | 127 / 37 / 0.6 |
| Shuffle all entries | 3,298 / 1,042 / 2.8 | 200,303 / 15 / 0.6 | 3,299 / 1,069 / 3.0 | 12,437 / 714 / 14.9 | 6,238 / 952 / 18.2 |
| Replace all entries | 40,162 / 1,727 / 25.9 | 200,223 / 17 / 0.5 | 40,162 / 1,730 / 27.7 | 195,781 / 157 / 5.1 | 41,714 / 916 / 25.7 |

- Zstandard indexes its dictionary at every call, which costs several times all the rest of the call.
- Trimming fails on any two distant changes, such as a counter before a growing list.
- Compressing the instructions gains a sixth on appends, and the store compresses its blocks anyway.
- Copies can be composed, so a read builds only the last value. Applying them in turn takes 1.2 ms for appends, and 6.3 ms for shuffles, the one case
  in which it wins. There a delta counts once more toward its chain's depth for each 512 instructions.

The matcher indexes the old value in pages, starting at the edit and only as far as the search continues. Its first version probed every
byte of an insert, which was 39% of a worker's profile with appends of 2 KB. It also sped up only within one insert, so accidental matches
held an unrelated value at 4.4 ms. The stride now grows with the insert and with the total of inserts. That took a shuffle's delta from 6.9 KB to 12.4 KB.

## When to store a full value

| Rule | Reason |
| --- | --- |
| The value has at most 1 KiB | It travels through the coordinator, which never sees a delta. |
| The delta exceeds 3/4 of the value, or the chain would exceed twice the value | A read moves at most twice what it returns. |
| The chain would exceed 81 to 96 deltas, by agent | An uncached piece costs the store about 0.1 ms, and a point read may take 10 ms. |

The last limit grows up to 8 times in a town so small that a store block holds several steps. Without that, 10 agents whose values grow to 220 KB
of random text in 5,000 steps took 110 MiB a replica. With it they take 26 MiB, Raft log included. A factor of 10 gave 23 MiB, and a median read of
6.0 ms instead of 4.5. A delta against the last full value would avoid those rewrites, but every streaming reader would then hold two values an agent. It was not built.

## Proving that a cached value is the saved one

A worker's own result may have lost to a hedge or a retry, or have been rolled back. So its agent and step prove nothing.

| Option | Outcome |
| --- | --- |
| The save's acknowledgment names the winner | Not built. It is delayed by up to 250 ms, and says nothing after a rollback. |
| A conditional fetch | Not built. It costs a round trip and a read at every call. |
| **The record has the value's digest, and the feed and the task pass it on** | Chosen. It costs 8 B, and holds across sessions and generations. |

Each delta also has the digest of its result. So any older cached version may serve as the base of a fetch: if it was not the saved one, the
result is refused and the worker fetches the whole chain. After a failover the coordinator lacks the digest of a value that last changed
before the step from which it loaded, so the worker fetches that step's delta alone, for its digest.

## Keeping the caches warm

A miss reads a whole chain. The planner ran one day of `daily` (20,000 agents, 1,000 slots, 2 ms a round trip, 8 ms a commit), with every value counted as
large and caches unlimited. Cells are wall seconds, then the percentage of calls whose worker had the current version / had none of the last ten.

| A free worker first takes | 1,000 x 1 slot | 50 x 20 | 8 x 125 |
| --- | --- | --- | --- |
| The lowest step; an agent stays if its worker has room | 1,041; 18 / 82 | 1,041; 27 / 64 | 1,041; 35 / 29 |
| Its own agents among the lowest step | 1,041; 51 / 49 | 1,041; 80 / 18 | 1,041; 88 / 8 |
| Its own, up to 16 steps ahead | 1,044; 70 / 30 | 1,047; 92 / 7 | 1,048; 96 / 3 |
| The same, and then those that it ran before their last worker | 1,044; 67 / 21 | 1,047; 92 / 6 | 1,047; 96 / 2 |
| The same, 32 steps ahead | 1,044; 67 / 21 | 1,057; 93 / 5 | 1,060; 97 / 2 |
| **The same, 4 steps ahead** | 1,042; 64 / 23 | 1,042; 89 / 8 | 1,042; 94 / 4 |

A longer lead hardly helps one-slot workers: a slot never idles, so a worker without a ready agent of its own takes another's. On real processes
(`daily-2000`, 576 steps, 200 B a step, time scale 0, 4 x 25 slots), 89% of the calls with a large value hit, 7% had another version and 3% had none.

## Short calls must wait for the holder

The whole of `daily` at time scale 0 slowed down as it went: 274, 250, 165 and 132 thousand steps/s in its first tenths, on three 8-core servers and
12 x 128 slots on six machines. All slots were busy, the workers' machines were mostly idle, and the servers spent 70% of their CPU on reading chains.
The wrong guess was that a free slot should always take a step. A miss took about 5 ms of a server, so misses held slots, and full holders caused more misses.

| Cause | Change |
| --- | --- |
| A free worker took another's step as soon as it had none of its own within 4 steps. | While the model's latency is under 200 ms, such moves are paced to 200 a second, or one core. In between, workers take only their own steps, at any lead. |
| With a loopback URL the machine was chosen first, by rotation or hash, and the holder only counted if it was there. In a dispatcher test with 1 s calls and spare slots, 37% of calls moved. | The holder's machine goes first. Under 5% move. |
| The detector of model caches timed the slot, fetch included, and a cache that it finds turns the workers' queues off. Found by reading; no count shows it. | It times the model's part. |

`daily` with 5,000 agents, 1,200 steps and 6 x 64 slots, each worker posing as a machine. One run each at a load average of 30 to 40, so only the shares are reliable.

| Version | Current version cached | Another version | None | Thousand steps/s |
| --- | --- | --- | --- | --- |
| Before | 85.0% | 12.1% | 3.0% | 103 |
| All three changes, but no pacing while any step is parked | 91.2% | 6.1% | 2.7% | 103 |
| **Pacing also then** | 99.0% | 0.5% | 0.5% | 160 |

The first two ran side by side. The second row was a surprise: a few parked samples of the cache detector suspended the pacing for much of the run.

A rate was chosen over a ban on moves because it still balances unequal workers, and a small cluster never reaches it. A holder with over 8 ready steps a slot
loses agents without pacing, or new workers would take minutes to fill. Sending the steps to the full holder as waiting tasks was not built: prefetching
is off under limits, saturation or a second run. Eviction was left alone, since a worker's 1,700 agents take half of its cache at the end of the job.

### Pacing by the measured fetch time

The fixed 200 ms assumed that every fetch takes 5 ms, but a small value with a short chain takes less, and then the idle slots gain nothing.
The pacer now measures a fetch, as the time in a slot outside the model with a move minus that without one. It paces only below a multiple of that.

A temporary patch of the planner gave each move a fetch on one of 16 server cores. The town has 3,000 agents, 30 steps and 1,000 slots, with 2 ms a round trip
and 8 ms a commit. In "uneven", every fourth worker's calls take 3 times as long. Cells are the virtual wall time relative to no pacing, from one run each.

| Workers | Call, ms | Fetch, ms | Paced under 200 ms | And under 40 fetches | **And under 10 fetches** |
| --- | --- | --- | --- | --- | --- |
| 1,000 x 1 slot | 100 | 0.5 | 1.09 | 1.00 | 1.00 |
| | 100 | 5 | 0.88 | 0.88 | 0.88 |
| | 20 | 0.5 | 1.14 | 1.16 | 1.11 |
| | 20 | 5 | 0.26 | 0.26 | 0.26 |
| 50 x 20 | 100 | 0.5 | 1.02 | 1.00 | 1.00 |
| | 100 | 5 | 0.93 | 0.91 | 0.91 |
| | 20 | 0.5 | 1.01 | 1.02 | 1.00 |
| | 20 | 5 | 0.35 | 0.35 | 0.35 |
| 50 x 20, uneven | 100 | 0.5 | 1.01 | 1.00 | 1.00 |
| | 100 | 5 | 0.97 | 1.03 | 1.09 |
| | 20 | 0.5 | 1.05 | 1.12 | 1.00 |
| | 20 | 5 | 0.51 | 0.49 | 0.49 |

Two rows still lose. In the first, unpaced fetches would take about 10 of the 16 cores. The second was not explained; uneven rows vary the most.

### A holder whose model is slow or down

Fetches made a loopback endpoint look slow, and avoiding it stopped its machine's agents. The first fix never counted such an endpoint as slow while
moves were paced. But then a model that really was slow kept its agents, and set the rate of the whole run. The exemption now ends once the latency that
the worker reports, which has no fetch, has been high for 2 s. Without that delay, a slowdown of one second also took the machine out of use.

Virtual seconds on the dispatcher's test cluster, one run each: 600 agents, 6 machines of 64 slots, calls of 2 ms, and latency added on one machine.

| Steps | Added latency | Always exempt | **Exempt while the model is fast** |
| --- | --- | --- | --- |
| 60 | 100 ms | 5.6 | 2.3 |
| 60 | 1 s | 39.2 | 3.2 |
| 150 | 100 ms | 2.2 | 2.2 |
| 150 | 1 s | 17.1 | 7.1 |
| 400 | 100 ms | 8.5 | 3.8 |
| 400 | 1 s | 67.3 | 14.5 |

A hung model reports no failure, so its worker still counted as a holder. It now counts as lost once its endpoints are down. With 1,800 agents on
3 machines, the ready steps then start at once, where they took 1.3 s. Both columns above differ in this too. By itself it changed runs with a slow
model by 0 to +9% of their time, and those with a hung one by 0 to -12%, since the calls in flight still wait 8 s to be repeated.

## Passes over a value of 200 KB

A call must send and receive the value, hash the request and the new value, compare the new value with the old, and copy it into the request and the cache.
At about 17 GB/s for XXH64, 40 GB/s for a comparison and 10 GB/s for a copy, the part outside the kernel has a roofline of about 70 µs.

| Pass | Before | Now |
| --- | --- | --- |
| Read the response | Grows a new buffer | A pooled buffer |
| Write the request | Through a copy buffer | Directly |
| Validate, compact and copy | A validation, then 293 µs to compact, since any space in a string triggered that | 48 µs, with the allocation |
| Encode the record | Copies the value, twice more on its way out | 23 µs for the digest and the delta |

Package `outline` keeps the parser's state at every 512 bytes of the old value, and removes the unchanged ranges that return to their
starting state. The JSON library validates the rest. A first value takes 490 µs, and a response with whitespace inside `private` takes the old path.

## Public values of a crowd

The cache already held twice the largest input, but evicted during the first one. And where each agent sees 200 of 3,000 values of 16 KiB, 300 tasks
fetched 51,279 values. The cache now grows by each value that it had to fetch again, which brings that below 6,000. Workers spread over a shard's
voters. With one probe of 20 ms to rule out a distant follower, the leader of a busy machine still sent 54% of the bytes; with four, 35% to 37%.

## Results

`go test ./test/e2e -run '^$' -bench 'LargePrivate|CrowdFetch' -benchtime 1x`, with random text. The old figures for the private values come from other text.

| Case | de8214a | Now |
| --- | --- | --- |
| 8 B edit to 100 KiB | 11.7 GB written | 274 to 280 MB by three servers; point read p50 3.0 ms, p99 7.7 to 9.1 ms |
| 10 agents, 5,000 appends | 249 MiB a replica | 26 MiB; point read p50 4.5 ms, p99 10.7 ms |
| 3,000 agents of 3 KiB, 200 one-slot workers, bound 9 s | 10 GB from the leader; 24 s | 737 to 784 MB from the busiest server; 11.6 s. At a508113: 2,189 MB; 14.2 s |

Three runs at ba7f702 on an idle 32-core AMD EPYC virtual machine, with every process on one disk. The p99 of the appended values stays above 10 ms.

| Case | Wall time, s | Bytes | Point read p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 8 B edit to 100 KiB | 2.2, 2.2, 2.2 | 284 to 287 MB written; 71 MiB a replica | 1.9, 1.7, 1.9 | 3.9, 3.2, 3.3 |
| 10 agents, 5,000 appends | 15.9, 16.2, 17.0 | 415 to 417 MB written; 27 MiB a replica | 4.4, 4.3, 4.1 | 10.1, 10.6, 11.0 |
| 3,000 agents of 3 KiB | 12.7, 11.0, 10.9 | 2,103 MB sent; 878, 851 and 796 MB by the busiest server | | |

## The whole daily town on separate machines

Three servers with 3 shards and six worker machines, all of 8 cores, with 1,536 slots at time scale 0. Thousands of steps/s in each tenth:

| Commit | Workers | Tenths | Limit |
| --- | --- | --- | --- |
| 69f3b5a | 12 | 274, 250, 165, 132, 107, 130, 72, 57, 55, 44 | Servers spent 70% of their time reading chains for moved agents. |
| e3b0e1d, with paced moves | 12 | 346, 463, 264, 145, 85, 159, 84; stopped | 9 calls ran while 1,200 steps were ready. |
| fb1ef44, which keeps using a slow machine | 24 | 294, 377, 291, 234, 226, 245, 230, 221, 245, 229 | |

We first blamed the second row on a collapsed admission window. A trace showed windows in the thousands, and one to three of the six
endpoints marked slow. Their latency included fetches, their machines then got only probes, and a probe was usually a move with another fetch.
The last row also has twice the worker processes, so its gain is not from the fix alone.

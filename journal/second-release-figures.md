# Figures of the second release

These tables were measured for commit eff135c. [performance.md](../docs/performance.md) has the method, the hardware and the main figures.
The tables here are too detailed for the manual.

## Claims that were corrected

| Claim at eff135c | What was wrong |
| --- | --- |
| 1.5x on llama.cpp with "default settings" | Only outstep's settings were the defaults. 5ab21fe had changed the server's flags, removed the memories and shortened the replies. With the server's defaults, [the limit is 1.3x](real-model.md#the-server). |
| Three servers save 140,000 steps a second | That is one run. e9c7073 had dropped six earlier runs of 93,600 to 166,400 on two sets of machines. |
| Three runs of a million agents, and 228,000 to 264,000 calls/s on busier hosts | The third figure is that of [the run with two kills](regions.md#faults-at-the-full-rate). The range came from unchecked samples of an earlier commit, and omitted [three of 191,000 to 223,000](coordinator-cost.md#on-a-cluster). |
| 2.72x over "the best lockstep", and 2.06x in `daily` | Lockstep can shorten the end of each step by running hits last, or slow agents first. That leaves an estimated 2.54x and 1.97x. `outstep bench` computes neither baseline. |
| No call is repeated without a fault | A server that suddenly slows down makes calls time out in its queue, and stall detection cancels healthy calls that are far slower than the others. |

## Hedging and prediction on the cluster

`festival` on the cluster with 100 x 200 slots. Both are opt-in. The figures **assume that a second attempt
redraws half of the log-latency variance, and that 20% of visible states are unpredictable** (`--redraw-share 0.5`).

| Order | Flags | Time scale | Extra calls | s/step at time scale 1 |
| --- | --- | --- | --- | --- |
| Shared lockstep, computed | | | 0 | 8.00 |
| Hedged lockstep | `--max-skew 1 --hedging 0.25 --steps 400` | 0.25 | 24.5% | 8.18 |
| outstep | `--hedging 0.17 --prediction 0.08` | 0.5 | 24.8% | 2.48 |

That is 3.2x and 3.3x faster. Hedged lockstep pays for starting 20,000 calls at once; without any overhead it would be 3.0x slower than outstep.

## Hedging and prediction in virtual time

All figures in this section are seconds per step of the whole town, with extra calls in parentheses. They come from the real scoreboard
and dispatcher in virtual time without overhead, so they do not depend on hardware.

Unless a table says otherwise, they assume that **a new attempt redraws half of the log-latency variance** and that **20%
of steps change `public`**. The towns have 20,000 agents and 600 steps. One cell is:

```sh
outstep plan examples/festival.yaml --slots 20000 --trials=false --call-overhead 0 --commit-delay 0 --json \
  --set model.stub.redraw_share=0.5 --set model.hedging.budget=0.25
```

A policy alone has budget 0.25; together they have 0.17 and 0.08. Prediction alone is measured with no redraw.
The towns are the stub's examples, and the glossary defines the baselines.

| Town | Slots | Shared lockstep | Cluster rule | Default | Hedging | Prediction | Both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `town` | 1,000 | 26.70 | 19.93 | 19.93 | 19.93 (0%) | 19.93 (0%) | 19.93 (0%) |
| `town` | 4,000 | 11.97 | 8.02 | 5.40 | 5.09 (0.6%) | 5.25 (0.1%) | 5.08 (0.5%) |
| `town` | 20,000 | 8.00 | 8.00 | 5.38 | 2.44 (25%) | 3.82 (5.5%) | 2.07 (25%) |
| `festival` | 1,000 | 26.70 | 19.93 | 19.93 | 19.93 (0%) | 19.93 (0%) | 19.93 (0%) |
| `festival` | 4,000 | 11.97 | 8.33 | 5.97 | 5.24 (3.6%) | 5.57 (2.3%) | 5.20 (3.6%) |
| `festival` | 20,000 | 8.00 | 8.00 | 5.95 | 2.72 (25%) | 4.35 (9.7%) | **2.36 (25%)** |
| `plaza` | 1,000 | 26.70 | 19.93 | 19.93 | 19.93 (0%) | 19.93 (0%) | 19.93 (0%) |
| `plaza` | 4,000 | 11.97 | 8.26 | 7.77 | 5.79 (12%) | 6.77 (7.7%) | 5.68 (13%) |
| `plaza` | 20,000 | 8.00 | 8.00 | 7.76 | 3.27 (25%) | 5.83 (18%) | 2.92 (25%) |

### Hedging, by share of variance redrawn

`festival` at 20,000 slots, with a total budget of 0.25.

| `redraw_share` | Hedging | Both policies | Lockstep (`max_skew: 1`) with hedging |
| --- | --- | --- | --- |
| 0 | 5.95 (0.4%) | 4.37 (7.9%) | 8.00 (0.2%) |
| 0.5 | 2.72 (25%) | 2.36 (25%) | 7.32 (25%) |
| 1 | 1.91 (25%) | 1.81 (25%) | 3.50 (25%) |

At 0.5, a budget of 0.05 gives 3.57 and a budget of 0.1 gives 3.18.

### Prediction, by share of steps that change `public`

Budget 0.25, no redraw. At 100%, what remains is the prediction that a slow agent stays out of sight.

| Movement | Slots | Default | 5% | 20% | 50% | 100% |
| --- | --- | --- | --- | --- | --- | --- |
| `festival` | 20,000 | 5.95 | 3.77 (6.1%) | 4.35 (9.7%) | 5.04 (9.5%) | 5.64 (0.0%) |
| Smallville, 25 agents | 50 | 1.96 | 1.56 (3.3%) | 1.63 (8.7%) | 1.75 (15%) | 1.91 (0.1%) |
| UCY students, 415 agents | 830 | 6.29 | 3.97 (25%) | 4.49 (25%) | 5.30 (25%) | 5.99 (0.2%) |

The last two rows combine recorded positions, which are not part of this repository, with the stub's latencies and speech.
Smallville is a run by the GenerativeAgentsCN authors of the town of Park et al. (UIST 2023). UCY is scene students001 of
Lerner, Chrysanthou and Lischinski, "Crowds by Example" (2007). Its people stand still before they appear and after they
leave, which is 88% of its rows and makes it easier to predict than a real crowd.

### `max_neighbors`

Under `max_neighbors: k`, an agent that already knows k neighbors waits only for agents that could get as close as the
k-th. This is exact, free and always on. With k = 8, `festival` at 20,000 slots takes 4.66 instead of 5.95. Agents then see
fewer neighbors, so it is a different simulation.

## The start of a run

A run starts with few calls, to find the backend's capacity, and measures whether it has a cache. On a backend with neither limit nor
cache, five runs of 75 s with different seeds took 0.3 to 3.7 s longer than on a version that does neither.

Without `model.max_concurrent_calls`, an unlimited service cost a run 0.3 to 1.1 s with calls of 1 s, and up to 0.3 s with calls of 0.1 s.

## `daily`

One day at time scale 0.25 on 1,000 slots has a lower bound of 239.8 s, and takes 258.6 s under the rule without overhead.


All 5,000 steps are 10^8 records and 10.4 million calls. With 3 shards, 24 x 64 slots on 6 machines and time scale 0:

| Faults | Wall time, s | Steps/s in the first / slowest / last tenth | Largest server | Repeated calls |
| --- | --- | --- | --- | --- |
| None | 372 | 255,000 / 228,000 / 274,000 | 1.6 GiB | 0 |
| 2 leaders and 3 workers killed | 423 | 302,000 / 146,000 / 267,000 | 1.8 GiB | 36 |

A replica then takes 5.9 GiB of disk.

### Large values

Three runs on one 32-core machine: `go test ./test/e2e -run '^$' -benchtime 1x -bench 'LargePrivate|CrowdFetch'`.

| Workload | Cost | Point read p99, ms |
| --- | --- | --- |
| 200 agents edit 8 B of 100 KiB for 100 steps | 280 to 284 MB written | 3.3 to 3.5 |
| 10 agents append to their memory for 5,000 steps | 27 MiB a replica | 9.1 to 10.1 |
| 3,000 agents see each other's 3 KiB, on 200 workers; the calls alone take 9 s | 11.6, 11.1, 11.1 s | |

### Python

The package's benchmarks, with every process on the same 8 cores. The three runs of an empty step ran side by side
on one 32-core machine.

| Benchmark | Result |
| --- | --- |
| Empty `async def` step, steps/s a process | 9,300, 8,980, 8,900 |
| Empty `def` step | 7,820, 7,540, 7,530 |
| 20,000 concurrent calls, none repeated, on 14 cores | 4.3 s with `async def`, 6.6 s with `def` |
| 2,000 agents against an in-process asyncio lockstep loop, with 200 / 1,000 / 2,000 slots, at time scale 0.1 | 2.69x / 2.67x / 2.67x |
| The same at time scale 1 | 2.72x / 2.64x / 2.63x |

## Backends with limits

Admission control against the stub's backend models, with no limit configured. Each run has
5,000 agents, lasts 2 to 5 minutes at time scale 1, and includes its start and its last calls. The runs shared cores and the disk of a
32-core machine that also ran other benchmarks. The command is at the top of each file in `examples/backend/`.

| File | Backend | Slots | Share of the attainable rate | Rejections a call | Repeated calls |
| --- | --- | --- | --- | --- | --- |
| `queue` | Runs 32 calls and queues the rest | 4,000 | 98.0% | | 0 |
| `share` | Slows down above 32 calls | 4,000 | 98.8% to 99.0% in six runs | | 0 |
| | | | 96.5% in a seventh | | 0.35% |
| `batch` | Batches up to 128 calls, at 4 times the latency | 4,000 | 95.1% | | 0 |
| `capacity-change` | Halves, then doubles | 4,000 | 97.0%; 87% in the 10 s after the doubling | | 0 |
| `call-limit` | 429 above 200 calls/s | 4,000 | 92.6% | 0.013 | 0 |
| `token-limit` | 429 above 200,000 tokens/s | 4,000 | 92.8% | 0.001 | 0 |
| `concurrency-limit` | 429 above 200 calls | 4,000 | 93.4% | 0.010 | 0 |
| `retry-after` | 429 with `Retry-After: 10`; 2,000 agents, 8 minutes | 8 | 97.6% | 0.005 | 0 |
| `hung-endpoint` | One of four URLs never answers | 60 x 1 | 95.1% | | 0.26% |
| `slow-endpoint` | One of four URLs is 5x slower | 60 x 1 | 96.6% | | 0 |

### How admission control reacted

| If an endpoint | Then |
| --- | --- |
| Is new | It gets 32 calls. Each response admits many more, so a large service is full after about one mean latency. If calls take over a quarter of `model.timeout`, that needs 10 or more latencies, and 20 or more if some of them time out. |
| Queues calls, or slows down under load | outstep keeps 1 to 3 times the calls that saturate it in flight, and keeps testing whether more would help. |
| Answers 429 or 503 | outstep paces starts just below the limit on calls or tokens, or holds the concurrency at its limit. About 1 call in 50 is rejected as it tests for a higher limit. |
| Has a quota for each interval, such as 600 calls a minute | The first two or three intervals exhaust it, and are then polled once a second. After that, outstep paces starts at the quota. It takes about 15 intervals to find a doubled one. |
| Sends `Retry-After` | It gets no call from any run until then, except after a 409, which delays only its step. `outstep pause` and `outstep resume` end the endpoint's wait. |
| Fails or stops answering | While the run has another endpoint, it gets only a probe, at least every 30 s. |
| Is over 3 times slower than the others | It gets probes, and the calls that the others cannot take. |

If a provider's burst of tokens is smaller than the largest calls, even the best fixed limit got only 60% to 80% of its rate.

## Prefix caches

Speedup of `auto` over `lowest_step` in `outstep plan`, with 20,000 agents, 1,000 slots and 20 endpoints.
The cache is assumed: LRU, and a hit takes 0.35 of a miss, so the limit is 2.86x.

| Scenario | Cached agents in all | Hits | Speedup |
| --- | --- | --- | --- |
| `festival` | 5,000 | 89% | 2.35x |
| `festival` | 2,500 | 61% | 1.65x |
| `plaza`, 64 steps | 5,000 | 80% | 2.06x |
| `town`, 64 steps | 1,000 | 24% | 1.17x |
| `town` at 16 times its density, 64 steps | 5,000 | 31% | 1.24x |

```sh
outstep plan examples/backend/cache-5000.yaml --slots 1000 --trials=false
```

On the cluster, with 50 x 20 slots:

| Cached agents in all | Hits | Time scale | Wall time, s | Speedup over `lowest_step` / reversing lockstep |
| --- | --- | --- | --- | --- |
| 5,000 | 89% | 1 | 5,189 | 2.34 / 2.72 |
| | | 0.5 | 2,609 | 2.33 / 2.70 |
| | | 0.25 | 1,411 | 2.15 / 2.50 |
| 2,500 | 61% | 1 | 7,353 | 1.65 / 2.05 |
| | | 0.5 | 3,700 | 1.64 / 2.03 |
| | | 0.25 | 1,939 | 1.56 / 1.94 |

`dispatch_order: lowest_step` has no hit even with the larger cache. Its one run, of 3,033 s at time scale 0.25, is scaled to each row.
Against the lower bound of any order without hits, the speedups would be 1.5% lower.

## Highest rates

`full.yaml` took 717 s, with no tenth below 131,200 steps/s.
`scale/million.yaml` on 6 servers with 14 x 1,536 slots saved 262,000 steps/s, and its largest server took 3.1 GiB.
At the highest rate, a call costs three servers about 40 µs of CPU time together, and its worker about 100 µs.
At the rates of the festival, batches are small and the servers spend about 300 µs.

### Five replicas

Five servers with five shards on separate machines, with the two replica counts in alternation.

| Figure | 3 replicas | 5 replicas |
| --- | --- | --- |
| Steps/s with small records | 117,000, 122,000, 141,000 | 110,000, 117,000, 132,000 |
| Server CPU time a step, µs | 84 to 103 | 111 to 127 |
| Steps/s with 8 KiB records | 25,800, 27,300, 27,600 | 21,800, 19,400, 21,100 |
| Last blocking response to dependent call, p50, ms | 8.1, 9.3, 8.1 | 7.3, 10.2, 8.2 |
| Point read, p50, ms | 6.7, 6.2, 5.6 | 5.6, 5.5, 5.7 |

## Dispatch latency

The time from the last response that blocks a step to the arrival of that step's call, at a mean of 14,400 steps/s on one 32-core machine.
It includes a commit. Most waits above 20 ms are in a run's first 2 s.

```sh
outstep bench examples/town.yaml --dispatch-latency --workers 14 --slots 1500 --time-scale 0.25 --steps 35
```

| CPU time that the host withheld, cores | p50, ms | p99, ms |
| --- | --- | --- |
| 0.0 | 3.9 | 29 |
| 1.1 | 6.6 | 43 |
| 1.9 | 10.2 | 57 |

## Reads

| Operation | Figure | Setup |
| --- | --- | --- |
| Point read, p50 / p99, ms | 1.4 / 3.5, 1.4 / 3.6, 1.3 / 3.0 | 8 cores of one machine during 3,900 steps/s on 8 workers: `town.yaml --steps 15 --time-scale 0.25 --read-latency` |
| | 2.4 / 21.5 | An 8-core machine with 40 workers |
| Snapshot of 20,000 agents, slowest of 75, ms | 35, 36, 35 | The runs with 8 workers |
| Export / verify, million records/s | 2.7 / 2.2, 2.1 / 1.9, 2.1 / 1.9 | `town.yaml --steps 60` on one 32-core machine |
| | 1.8 / 1.2 | `full.yaml` on the cluster |
| | 1.5 / 2.9 | All of `daily` |
| One agent's 5,000 steps, s | 0.14 to 0.21 | All of `daily` |
| The same with its 497 MB of `private` values | 0.84, 0.98, 1.08 | |

## What reuse saves

In `examples/daily.yaml`, one of 20,000 agents is edited to have said one sentence, and the fork runs 500 steps:

| Edited agent | Agents reached | Calls without reuse | With reuse | Calls saved | Wall time without | With | Time saved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At home at step 220, with 1 neighbor | 324 | 911,403 | 3,511 | 99.6% | 50.1 s | 23.3 s | 53% |
| In the plaza at step 140, with 221 neighbors | 4,429 | 1,020,533 | 342,171 | 66.5% | 56.2 s | 56.0 s | 0% |

Each figure is from one run, submission included: 1,000 slots, time scale 0.03, 3 servers with 3 shards, and 5 to 29 KB of `private`, all
on one machine with 32 AMD EPYC cores. The benchmark requires that both forks have the same content, and that exactly the steps whose request
differs from the origin's were calls.

```sh
go test ./test/e2e -run '^$' -bench ForkWithReuse -benchtime 1x -timeout 30m
```

## Measured recovery

Each figure is from one run of the fault harness, with every process and proxy on 8 cores of an AMD EPYC virtual machine,
and every run passed its checks. Unless stated, the load is 2,000 agents, 22 workers of 100 slots, calls of about
100 ms and values of about 50 B, a few of 1.5 KB. That gives 2,600 to 6,400 steps/s, in bursts that saturate the machine. In the **plaza**
half of the agents are in one crowd, and the **straggler** holds the skew at 64. A failover takes longer with more agents.

```sh
go test ./test/faults -run '^$' -benchtime 1x -timeout 0 -bench Recovery   # or FullLoad, SlowDisk, Rebuild, StragglerMemory, Backpressure
```

Median / worst of 21 faults, in ms. After a leader fault, the time ends when every shard has served a record that was computed after
the fault. After a worker fault, it ends when the last of the worker's steps reaches the model again.

| Fault | Workload | 1 shard on 3 servers | 3 on 3 | 6 on 6 |
| --- | --- | --- | --- | --- |
| Leader crashes | plaza | 223 / 334 | 268 / 389 | 575 / 1,032 |
| | straggler | 297 / 370 | 230 / 255 | 287 / 353 |
| Leader is silent | plaza | 1,134 / 1,216 | 1,131 / 1,260 | 1,166 / 1,330 |
| | straggler | 1,155 / 1,255 | 1,140 / 1,181 | 1,177 / 1,285 |
| Worker crashes | plaza | 274 / 374 | 253 / 316 | 293 / 335 |
| | straggler | 220 / 236 | 259 / 327 | 293 / 356 |
| Worker is silent | plaza | 2,034 / 2,040 | 2,036 / 2,046 | 2,041 / 2,063 |
| | straggler | 1,976 / 2,035 | 1,976 / 2,066 | 1,995 / 2,088 |

A crashed worker's steps wait for 200 ms, or up to 500 ms on a slow network, the time that a live worker gets to reconnect. The 252 leader
faults repeated no call. A worker fault also lost up to 18 responses that the model had already sent, and a median of 0 or 1.

For large runs, `-bench LargeFailover` kills the coordinator of 3 shards while 4,000 slots are busy, and checks the run with `outstep verify`.
Each size ran three times on one 32-core machine, and repeated no call.

| Agents | Skew | First call, ms | 90% of the slots busy, ms | Highest resident MiB before the crash: coordinator / follower |
| --- | --- | --- | --- | --- |
| 20,000 | 64 | 164, 143, 148 | 166, 143, 151 | 644 / 639 |
| 200,000 | 64 | 232, 217, 252 | 237, 221, 260 | 1,213 / 1,424 |
| 1,000,000 | 3 | 637, 509, 626 | 722, 583, 716 | 2,134 / 2,660 |

At 300,000 calls/s on 12 servers, the full rate also needs new regions. In one run, it returned 5 s after a crash of the
coordinator, with about 40% of it from 1.5 s on, and 6 s after that of a region's server. No call was repeated.

`-bench LargeSubmission` reports a small town's longest interval without a call, which is 4 to 7 ms when it runs alone. In the third of
four runs on that machine, the host withheld about a third of the CPU time.

| While another run of 1,000,000 agents is | Longest interval, ms |
| --- | --- |
| Submitted and loaded | 17, 13, 172, 12 |
| Inspected, paused, resumed and canceled | 12, 2, 42, 82 |

| Condition | Result in the three layouts |
| --- | --- |
| One minute with a zero-latency model and two busy processes per core | No election and no repeated call |
| 300 ms per fsync on the leader | 86% to 92% of the healthy rate in the first 10 s, then 93% to 101% |
| The same on a follower | 95% to 100%, then 96% to 98% |
| Rebuilding an empty disk after 500,000 records of 2 KiB (25 ms calls) | 23 s, 15 s and 8 s, at 98%, 86% and 89% of the healthy rate |

Memory of the largest server, in MiB. The live heap is taken after a forced collection and includes a constant, untouched
allocation of 256 MiB. Resident memory also holds the record store's caches.

| Condition | Live heap | Resident |
| --- | --- | --- |
| 1,000 agents at skew 64 (1 ms calls, 300 B outputs), after a tenth, half and all of 5,000 steps | 284, 286, 282 | 652, 868, 886 |
| No fault: first sample, then the highest of three more, 10 s apart | 278, 282 | 364, 394 |
| Likewise with 600 readers that read nothing | 278, 283 | 365, 482 |
| A stuck worker | 278, 285 | 367, 402 |
| 429 for every call | 280, 279 | 369, 269 |

The `Backpressure` case with 1,000 workers needs a limit above 20,000 open files for its proxies.

## Worker memory

Peak resident memory of the largest worker, with 250 slots each, 1 s calls and all processes on one 32-core Linux machine. Ranges are two or three runs
of `go test ./test/memory -bench . -benchtime 1x`. No run repeated a call.

| Run | Workers | MiB |
| --- | --- | --- |
| 3,000 agents that all see each other, 16 KiB `public` | 4 | 396-402 |
| 1,000 likewise, with a new `public` at each step | 4 | 281-283 |
| 9,000 likewise, 1 KiB `public` | 4 | 416-435 |
| `kind: openai`, 500 likewise, 1 KiB `public` of 120 objects | 2 | 413-430 |
| 1 MiB `private` and 1 MiB `output` at each step | 1 | 938-1,020 |
| Responses with 16 MiB of whitespace | 1 | 471-501 |

## Disk use

Values of 128 bytes or more are written once to blob files, and compactions move only their keys. Blocks of 32 KiB are compressed with
Zstandard level 1. The table gives bytes per byte of records, on one replica and without the Raft log.

| Records | Stored | Written |
| --- | --- | --- |
| 300 B, English prose | 0.54 | 0.59 |
| 8 KiB, English prose | 0.39 | 0.41 |
| 8 KiB, random bytes | 1.01 | 1.03 |

A shard compresses on one core, which limits it to 14,000 to 23,000 records/s of 8 KiB prose on a busy 32-core AMD EPYC virtual machine.
Use more shards to go beyond that. To measure a store on your own disk (omit `-text` for random bytes):

```sh
go test ./internal/storage/store -run '^$' -bench BenchmarkRun -benchtime 1x -agents 3000 -steps 70 -record-bytes 8192 \
    -text "$(go env GOROOT)/src/testdata/Isaac.Newton-Opticks.txt"
```

A town with 11% calls, whose `private` values grow to 200 KB of prose in 5,000 steps, stores 80 B a step, which is 7.5 GiB for 10^8 steps.
With 300 B records it stores 22 B a step in whole periods, and 34 B in spans of one step:

```sh
go test ./internal/storage/store -run '^$' -bench IdleRun -benchtime 1x -stores 3 -agents 6667 -steps 5000 -span-steps 8 \
    -text "$(go env GOROOT)/src/testdata/Isaac.Newton-Opticks.txt"    # 300 B: -agents 83000 -steps 100 -growth-bytes 0
```

## Backups

The example town takes 102 bytes a record, so 10^8 records take 10 GB. The first server in `--servers` reads and compresses them, on
at most 8 or half of its cores for compression; name one that is not the coordinator. A restore is limited by the one core on which each
shard compresses, so more shards make it faster. Neither command's memory grows with the number of steps. To measure both:

```sh
go test ./test/e2e -run '^$' -bench RestoreAndBackup -benchtime 3x -backup-steps 250
```

## Planning

A simulation took one core for about 3 µs an agent step, or 11 µs with prediction. `festival` at three slot counts took 2.5 minutes on 8 cores.

# The baseline

Commit 9aa39af, tagged `baseline`, is the first that does the whole job: scenario file, three servers, workers, verified
export and `outstep bench`. Later versions are measured against it.

It is not a naive system. It already had shards, group
commit, unchanged `private` values by reference, the k-th-distance cut, hedging and prediction. Those therefore have no
gain "against the baseline"; their own entries measure them by removal or in virtual time. Nothing in it had been
profiled on a running cluster.

## Figures

`festival`, 600 steps, 300 B records, one run each. Three servers and four machines with 250 worker processes and a stub
each; every machine is an 8-core AMD EPYC virtual machine, with a round trip of 2 ms or more between them.

| Workers x slots | Time scale | Wall time | Efficiency | Speedup over pinned / shared lockstep (computed) | Records equal to lockstep |
| --- | --- | --- | --- | --- | --- |
| 1,000 x 1 | 0.1 | 1,275 s | 0.937 | 1.83 / 1.26 | Not checked; a 15-step run passed |
| 1,000 x 4 | 0.25 | 910 s | 0.925 | 3.10 / 1.97 | All 12,020,000 |
| 1,000 x 20 | 0.25 | 911 s | 0.924 | 1.32 / 1.32 | All 12,020,000 |

With a model that answers at once, one shard saved 80,000 steps/s, for 84 µs of server CPU each. Under that load a point
read took 47 ms at p99 and a snapshot 165 ms. Export and verify ran at 225,000 and 216,000 records/s.

## What the first profiles said

| Finding | Evidence | Entry |
| --- | --- | --- |
| A 1-slot worker idles for a round trip after each call | 9,400 steps/s against a bound of 10,040 | [prefetch.md](prefetch.md) |
| A status request visited every agent, on the scheduling goroutine | 43% of that goroutine with 1,000,000 agents | [benchmark-method.md](benchmark-method.md) |
| The scoreboard is bound by cache misses in a large run | 13 µs a step with 1,000,000 agents, against 4 µs in its benchmark | [scoreboard.md](scoreboard.md) |
| Garbage collection ran constantly on a small heap | 13% of the leader's CPU | Below |
| Submitting waited for one Raft round trip per MiB | 27 s for 100,000 agents of 8 KiB on 3 servers | Below |

Wrong guess: that the first bottleneck would be replication. At real latencies it was a network round trip, and at scale
it was the benchmark's own status polling.

Pebble allocates outside the Go heap, so a server's heap is small. A higher `GOGC` would multiply the memory of a
million-agent run, so the server holds a constant 256 MiB ballast instead. Submission now keeps 8 batches in flight.
Neither change was timed by itself. That submission now takes 8 to 10 s.

## After tuning

Three alternating runs on an idle 32-core machine, medians; `town`, 300 B records.

| | Baseline | Tuned |
| --- | --- | --- |
| Steps/s, 2,048 slots, time scale 0 | 69,800 | 97,800 |
| CPU per step there: servers / workers, µs | 83 / 172 | 55 / 108 |
| Peak memory there: server / worker, MiB | 428 / 83 | 636 / 146 |
| Dependent call, p50 / p99 ms, 21,000 slots, time scale 0.25 | 7.3 / 56 | 5.8 / 20 |
| Efficiency there | 0.938 | 0.940 |
| Efficiency, 1,000 x 1 slot, time scale 0.1, 20 steps | 0.897 to 0.964 | 0.955 to 0.970 |

The extra memory is the price of the heap ballasts. Wall time at real latencies gained only where slots are scarce and the
network is slow: from 0.937 to 0.98 or more on separate machines. With 4,000 slots or more, the baseline was already within
2% of the rule without overhead, and the tuned runs were no faster.

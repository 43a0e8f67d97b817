# From a response to the next call

## Problem

With 1,000 one-slot workers and 100 ms calls, each millisecond between calls costs 1% of the run. Workers that share a machine also
compete with the servers for CPU. The minimum for one call is two wakeups and four socket transfers; the system calls alone took about
24 µs of a saturated worker's 105 µs in the first profile.

The machines are virtual: a loaded 32-core AMD EPYC, or 8 cores where stated. Ranges are three runs, alternating or
side by side. "Alone" means real worker processes against a minimal coordinator and model service, with 5 neighbors and 300 B records.

## Changes, each by itself

| Change | Setup | Worker CPU per call, µs | Kept |
| --- | --- | --- | --- |
| 1 thread instead of one per core | Alone, 150 x 1 slot, 100 ms | 796-1,078 to 486-626 | yes |
| Size buffers in advance, reuse the JSON decoder | Alone, 4 x 50 slots, no latency | 95-100 to 84-98 | yes |
| `GOGC=400` | The same | 84-98 to 66-88 | no: it multiplies a crowd's heap by 5 |
| Heap ballast of 256 KiB per slot | `town`, 4 x 125 slots, no latency, 8 cores | 123-134 to 115-122, for 34 MiB more | yes |
| A thread per 512 slots instead of per 64 | `town`, 4 x 500 slots, no latency, 8 cores | 131-140 to 103-106 | as 256, which leaves room for crowds |
| Reuse request buffers once sent; sort integer keys | `crowd`, 150 x 20 slots, time scale 0.1, one run | 2,670 to 1,933 | yes |
| Reuse the goroutines of tasks | `town`, 2 x 125 slots, no latency, loaded machine | 80.8-85.5 to 77.6-81.7 | yes |
| Instead, grow each new stack once, at its start | The same | 80.8-85.5 to 78.5-82.5 | no |
| Synchronous HTTP/1.1 client | Alone, 2 x 50 slots, `GOGC=400`; 150 x 1 slot | 69-89 to 55-67; 486-626 to 462-620 | no |
| Raw socket system calls (commit a51815f) | The same two | 69-89 to 69-81; 486-626 to 413-519 | no |

Wrong guess: that a 1-slot worker's cost is the length of its code path. It spends about seven times as much per call as a saturated one, and
removing `net/http`'s goroutines changed almost nothing. In its profile, 45% is system calls, half of that context switches, and a fifth belongs to the Go
runtime's monitor thread, which the first system call after each idle period wakes. Raw system calls avoid that thread, but gained no wall
time and need `unsafe`. The synchronous client was a throwaway prototype without TLS, proxies or error handling. Saving 17 µs on a paid
call of a second does not justify writing those again.

## Result

- `outstep bench examples/town.yaml --steps 20 --time-scale 0.1 --workers 1000 --slots 1`, one run with task prefetch, load average 35:
  10,001 steps/s between the first and last tenth, against a bound of 10,076. That is **0.75 ms lost per call**. Workers used 5.6 cores.
- Alone, three groups of 4 x 50 slots side by side made **181,000 calls/s** in total, at 62 µs each.
- An idle 1-slot worker has 4.9 MB of private memory and 9 threads, and uses 0.16% of a core.

## A second pass, at the highest rate

The goal was 15% less CPU per call, and **the result is about 5%**. `outstep bench examples/town.yaml --steps 20 --time-scale 0
--workers 8 --slots 256`, in shuffled order. Every run equals lockstep. Each row of the first series includes those above it.

| Change | Worker CPU per call, µs | Thousand steps/s | Kept |
| --- | --- | --- | --- |
| *Load average 28 to 37:* none | 98.2, 100.2, 100.2, 98.0 | 109, 105, 106, 104 | |
| One context per call, and no goroutine before its slot (0be7a32) | 96.9, 96.3, 96.2, 90.6 | 106, 107, 109, 115 | yes |
| Idle goroutines in a stack, each with its own channel (5e2ac82) | 94.5, 95.5, 97.0, 96.2 | 109, 109, 105, 101 | yes |
| One array of header values, no second JSON pass without whitespace, a pointer from task to call (004a2a2) | 93.5, 95.7, 95.9, 89.8 | 109, 108, 107, 116 | yes |
| *Load average 34 to 53:* all three | 95.6, 98.8, 98.5 | 86, 70, 68 | |
| One lock for a message's tasks, one array for an input's neighbors | 98.0, 101.5, 95.1 | 89, 85, 74 | no |
| Ballast of 16 MiB instead of 64 MiB | 100.8, 102.9, 102.1 | 103, 91, 56 | no |
| 1 thread instead of 2 | 77.0, 80.1, 85.2 | 98, 92, 55 | no |

Only the first change exceeds the noise by itself. The next two each address 1% to 3% of the profile. One thread saves 17%, but limits 8 workers to
104,000 steps/s, and the stub's CPU rose by as much in two of the runs. Profile-guided optimization from a worker's profile, with one
worker on an overloaded machine, gave 95.5, 96.7, 100.2 against 96.7, 98.9, 93.7, and was rejected too.

About 55% of what remains is in `net/http`'s three goroutines and their system calls.

## A third pass: I/O on the calling goroutine

At 300,000 calls/s, each 10 µs is three cores, so the synchronous client was weighed again. Clients alone, on one thread with 250 goroutines,
requests of 2 KB and a load average of 85:

| Client | CPU per call, µs | Kept |
| --- | --- | --- |
| `http.Transport` | 42, 49, 40 | Yes |
| `Request.Write` and `http.ReadResponse` on the calling goroutine | 23, 28, 27 | No. Commit ae6578f has it for plain HTTP, with a connection pool. |
| fasthttp v1.80.0 | 19, 19, 21 | No. Its client takes no context, and a worker must cancel calls and know whether a request was sent. |

In `outstep bench examples/town.yaml --steps 6 --time-scale 0 --workers 2 --slots 250`, alternating, a worker's CPU per call fell from 76.9, 83.8 and
81.2 µs to **60.9, 58.2 and 59.8**. A request of up to 32 KiB was also one write instead of two. Of the rest, 30% is system calls, 12% allocation, and 11% formatting
and parsing HTTP.

It was removed again. Its 230 lines repeated the library's pool, cancellation and handling of interim responses, and TLS and proxies still needed `http.Transport`.
Tests use plain HTTP, so those of lost connections, cancellation and billing no longer covered the client that calls hosted models. The gain of 21 µs is
2% of a core at the main job's 1,000 calls/s, and at the highest rates further workers buy the same.

## A fourth pass: 300,000 calls/s

One worker with 512 slots and one stub ran against a minimal server with 12 shards, on inputs at the density of `scale/million.yaml` (5.3 neighbors).
Variants ran side by side at load averages of 80 to 180, so only figures within a row are comparable.

**The roofline.** A call needs one write of about 1.3 KB, one read of 330 B, and one read that finds nothing. A Go program that does only that, on 512
loopback connections and one thread, takes **14 to 16 µs on each side**. A saturated one-thread worker takes 74 µs and its stub 49 µs:

| Part of the worker | Share of its profile |
| --- | --- |
| Socket reads and writes for the model | 23% |
| The rest of `http.Transport`, mostly handoffs among its three goroutines | about 35% |
| Decoding the input, encoding the request, validating the response, encoding the record | 8% |
| gRPC, the call table, contexts, garbage collection and the scheduler | the rest, each under 8% |

| Change | Load | Worker, µs a call | Stub, µs a call | Kept |
| --- | --- | --- | --- | --- |
| A short call's record waits for its batched report (3 ms) | 9,000 calls/s, 3 threads | 116, 104 to **107, 92** | | Yes |
| 64 MiB of heap ballast in the stub | The same two runs | | 64, 56 to **59, 51** | Yes |
| Both | 6,000 to 8,000 calls/s, 1 thread | 81, 80 to 77, 73 | 50, 48 to 46, 40 | |
| Then fewer allocations: one array for the neighbors and one for their ids, one struct for an exchange; one lock for a message's tasks | The same four runs | 107, 92, 77, 73 to 104, 93, 80, 77 | | No |
| `GOGC=400` | Saturated, 1 thread | 74 to 72 | 49 to 44 | No: the worker needs 390 MiB instead of 138 |
| Transparent huge pages | The same | 74 to 71 | 49 to 45 | No: Go has no setting for them |
| 128 slots | The same | 74 to 72 | 49 to 50 | |
| The synchronous client of ae6578f | The same | 74 to 54 | 49 to 41 | No, for the reasons above |
| 1 thread instead of 3 | Saturated | 87 to 74 | 52 to 49 | No |
| The same | 6,000 calls/s, before reports were batched | 156 to 99 | 75 to 54 | No |

**Holding records.** A saturated worker batches by itself, because its senders wait in the run queue: 3 to 7 records a request. Below saturation it sent 1.1 to
1.5, and now sends 3.3 to 5.9. The record needs no timer of its own, since it leaves with its report, and a call of 50 ms or more is never held. On a real
cluster of 3 servers, 12 shards and 2 x 256 slots, with a report interval of 3 ms forced on, three side-by-side pairs gave, in µs a call:

| Process | Without | With |
| --- | --- | --- |
| Workers | 107, 99, 92 | 100, 91, 90 |
| Servers | 103, 92, 83 | 97, 88, 83 |

All records equal lockstep. The larger gain that we expect for the servers when workers have spare CPU time was not measured.

**Threads** cost most at partial load, where each message wakes an idle one. We did not build a thread count that follows the load: it would be too low exactly when
a crowd is released at once. Where only the rate counts, run one worker for each core with `GOMAXPROCS=1`.

Wrong guess, for the second time: that the worker's own allocations matter. It remains at five times the roofline, and the only large step toward it is
to replace `http.Transport`.

## Where a dependent call waits

Timestamps at each stage, in `town` with 12,000 agents, 30 steps, time scale 0.2 and 14 x 1,000 slots, all processes on one machine. The
rate falls from 25,000 to 2,500 steps/s during the run. One run each, in milliseconds, p50 / p99:

| Stage | 32 cores, load average 50 | 8 cores |
| --- | --- | --- |
| Response parsed to record at the shard leader | 0.18 / 2.2 | 0.61 / 9.9 |
| Raft commit, apply and feed | 2.7 / 20 | 7.0 / 27 |
| Coordinator's queue | 0.10 / 1.7 | 0.20 / 10 |
| Task queued to task at the worker | 0.34 / 3.8 | 1.8 / 17 |
| Request written | 0.14 / 1.1 | 0.25 / 6.8 |
| Whole path, as the model service sees it | 4.7 / 53 | 15 / 249 |

This misses the goal of 3 / 15 ms. No stage waits on a timer: the commit sets the median, and on 8 cores all stages grow together as CPU
runs out (another such machine had a median of 60 ms). Near 2,000 steps/s both machines gave medians of 2.5 to 3.3 ms. The tail is worst in the first seconds, when every
slot opens its connection at once; in some runs that overflowed the model service's listen backlog of 4,096.

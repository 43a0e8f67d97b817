# The memory and the cost of verification

Timings are from a shared 32-core machine at load averages of 40 to 180.

## Memory

The verifier kept three steps, each in one buffer that grew by `append`. Every earlier, smaller buffer stayed referenced, which
multiplies the size by about five. Each core also built whole requests, and in a crowd one request is a whole snapshot.

A `private` value is read only by its own agent's next step. So records are now checked as they arrive, and overwrite that value.
Only positions and `public` values are held for two steps, and requests are hashed in pieces.

| Peak resident memory | Snapshot | Before | Now |
| --- | --- | --- | --- |
| `verify`, 20,000 agents of 32 KiB | 625 MiB | 11,280 MiB, 17 to 19 s | 700 MiB, 4 s |
| `bench`, 100,000 agents of 8 KiB | 781 MiB | 21,857 MiB | 2,177 MiB; 1,160 MiB once it released the scenario's values |

| Snapshots allocated for a crowd of 200 agents with 16 KiB of | Before | Now |
| --- | --- | --- |
| `private` | 16.0 | 1.4 |
| `public` | 178.9 | 2.2 |
| `output` | 16.0 | 0.3 |

Both commands also set the collector's target to 25%, since the default lets two live snapshots grow to four. That was not measured by itself.

The price is a barrier after each step. The first version built the next grid behind it, and with small records was 3% to 34%
slower than the old one on 8 cores. The grid is now built while the last checks run. Five alternating runs of `BenchmarkVerifier/town` on
4 cores, in 1,000 records/s: 1,159, 1,123, 1,041, 1,092, 889 before, and 1,301, 1,107, 1,157, 988, 1,096 now. On 8 cores the noise exceeded the difference.

On 32 cores the goroutine that reads the stream sets the rate, and it started a goroutine for every 39 records and built each grid.
Batches are now 4 times as large, and the grid is built in the background. Three alternating runs each, at a load average near 30, of
`bench examples/town.yaml --steps 20`, in million records/s:

| Variant | Verify | Kept |
| --- | --- | --- |
| Before | 1.34, 1.31, 1.51 | |
| Both changes | 1.49, 1.49, 1.51 | yes |
| Also 40-byte entries in a batch instead of `world.Record` | 1.38, 1.46, 1.41 | no |

By themselves, the larger batches cut the reader's CPU time in `BenchmarkVerifier/town` from 1,670-1,840 ms to 1,700-1,760 ms, which is
within the noise.

## Idle steps and deltas

The scheduler wakes an agent by comparing the steps at which `public` values changed. The reference compares the bytes, so a wrong change
step shows as a difference. It keeps the previous step's grid, and no neighbor lists, which would take 36 MB for one crowd of 3,000: without
`max_neighbors`, one distance test tells whether a neighbor is new. The test needs two earlier steps, so `--steps a:b` reads from `a - 2`.

`daily` has 10^8 steps with a mean `private` of 100 KB, or 10 TB if resolved. So the verifier takes values as they are stored. An idle step
touches no `private` byte, and a delta is applied by the goroutine that checks its record. Applying them in the reader was rejected
unbuilt: 1.1 TB on one core takes about 6 minutes. Since values are no longer read through their references, the references are checked.

`verify --rerun`, which does what `bench` does, with `GOMAXPROCS=8` at load averages of 45 to 140:

| Run | Records | Calls | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `daily`, 300 steps | 6.0 million | about 640,000 | 6.6 s | 29 s | |
| `daily`, 400 agents, 5,000 steps | 2.0 million | 88,488 | 7.2, 8.5 s | 19, 54 s | |
| `daily`, 4,000 agents that reach 200 KB in 100 steps | 404,000 | 31,001 | 2.5, 2.8, 3.2 s | 7.8 to 8.5 s | 828 MiB |
| `asleep`, 5,000 steps, a call every 101 | 100 million | 1 million | 22 s | 94 s | |
| `million`, 6 steps | 7.0 million | 6 million | 8.9, 9.4 s; 1.3 s for each further step | 47, 52 s | 958 MiB |

The whole of `daily` was not checked here. Its 10.6 million calls at the third row's 260 µs each would take 6 minutes on 8 busy cores.

## Nearest neighbors

With `max_neighbors: 8` and a world-sized radius, all agents shared one cell and each query sorted all 20,000. A finer grid would fail the same way
on a crowd inside one cell. A query whose cells hold more than `max_neighbors` agents now uses a k-d tree. Each node knows its lowest id, so ties are
pruned too, even with all agents on one point. `BenchmarkNearestNeighbors` takes 0.4 to 1.5 µs an agent for four layouts, the build included. `verify` of
3 such steps takes 0.18, 0.23 and 0.37 s; before, it had not finished after 30 s.

The candidates were first kept sorted by insertion, which is quadratic in `max_neighbors`. They now form a heap. One query among 20,000 uniform agents,
on a loaded machine:

| `max_neighbors` | Insertion | Heap |
| --- | --- | --- |
| 8, three runs | 1.34, 1.38, 1.41 µs | 1.35, 1.52, 1.74 µs |
| 32 | 3.2 µs | 6.3 µs |
| 1,000 | 0.65 ms | 0.29 ms |
| 15,000 | 51 ms | 3.1 ms |

## Cache misses

Id order is unrelated to position, so each neighbor costs misses for its bucket, state, id and `public`: about half of the time of a rerun of
1,000,000 agents. A query now touches all of its buckets, and then all of its neighbors' bytes, before it uses any.

| `BenchmarkVerifier`, 1,000 records/s | Without | With |
| --- | --- | --- |
| `town`, 8 cores, only the neighbors' bytes | 1,577, 1,623, 1,724 | 1,637, 1,720, 1,776 |
| `million`, 4 cores, both; one simultaneous pair | 626 | 797 |
| The same with the model | 347 | 418 |

The first row nearly made us drop it. Checking in spatial order would remove most misses, but a rerun would then hold a second snapshot of `private` values.

The whole command on 80 steps of `town`, alternating with the first release at a load average near 90, in seconds:

| Cores | First release | Now |
| --- | --- | --- |
| 8 | 0.90, 1.50, 0.90, 1.03 | 1.08, 0.88, 0.94, 1.01 |
| 32 | 1.01, 1.10, 1.49, 1.32 | 1.00, 1.12, 1.09, 1.18 |

The wall times are equal within the noise. The client uses about 10% more CPU time.

## Checking 288 million steps

Steps 0 to 127 of `scale/million-daily.yaml` with 200,000 agents, decoded from memory and checked with the model: 25.6 million steps in 9.1 million stored records.
With 8 threads, the one goroutine that reads was busy for 7.9 s of 8.9 s. CPU seconds, at load averages of 110 to 180:

| Variant | Threads | Total | Reader | Kept |
| --- | --- | --- | --- | --- |
| Before | 3 | 39.0 | 6.2 | |
| A query reads 3 ranges of buckets instead of 9 buckets | 3 | 37.8 | 6.1 | No |
| And a batch holds an idle step in 28 bytes | 3 | 38.2 | 5.8 | No |
| And a batch touches its paths and buckets first | 3 | 36.9 | 5.1 | No |
| Before | 8 | 47.5, 44.6 | 7.9, 7.3 | |
| Those three | 8 | 47.3, 43.6 | 7.4, 6.8 | No |
| **Only padding between the fields that the reader writes and those that checks read** | 8 | 37.9 | 4.6 | Yes |
| The padding, those three, and batches of 1,024 | 8 | 37.4 | 3.9 | No: too little for more code in the reference |

We first blamed cache misses in the grid. The clue was that the reader became slower with more threads: for each record, it wrote its position into the cache line of
the configuration.

No check of a step can start before the previous step's grid is built. With 1,000,000 agents, eight goroutines now fill one range of buckets each.
`BenchmarkNewGrid` fell from 80, 72 and 60 ms to 20, 21 and 20 ms, which is 14 s over 288 steps.

By extrapolation, the whole of `million-daily.yaml` takes 430 CPU seconds, without decompression and the further cache misses of the larger town.
`million.yaml` takes 290, from 38 for the 4 million calls of `BenchmarkVerifier/million/rerun`.

## Reruns and budgets

`verify --rerun` calls the model from the client, where no budget applied.

| Option | Outcome |
| --- | --- |
| Stop at what is left of the budget | A second rerun, or a `resume`, spends the same remainder again. |
| Send the calls through the dispatcher | Exact for call limits too, but it needs workers, and a dispatcher for ended runs. |
| Reserve the whole remainder, then settle | One `kill -9` of a small sample would use up a large run's budget. |
| Reserve in small installments | Needs sequence numbers, and a request in the path of the calls. |
| **Reserve the cost of six attempts at each selected step, then settle** | Two repeatable requests. A crash overcounts by a bounded amount and never undercounts. |

Only the last was built. Call limits cannot be shared this way, so a rerun of a running run that has any limit is refused.

## Removing a limit

A resubmission replaced all operational settings, so a forgotten `--set` removed a budget. A `0` in the file cannot count as consent,
because the earlier limit may have come from an override of that same line. So only a `--set` that names the key removes it. An ended run keeps
the limit instead of refusing, so that repeating its `outstep run` still reports that it is complete.

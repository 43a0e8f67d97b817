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

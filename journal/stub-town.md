# The stub town

## Problem

One synthetic workload has three jobs that pull in different directions.

1. Any wrong input byte must change a saved record, or a scheduling bug can go unnoticed.
2. Its dependencies must resemble a town's, since crowds set the lower bound.
3. Its schedule must be computable without running it, for the planner and for the bounds of a 10^8-record benchmark.

## Text depends on the input, movement does not

Letting the input hash steer movement would satisfy 1, but then a trace needs every request body. Instead the hash becomes `output`
and seeds all text, while position, latency and the moments of speech depend on seed, id and step only.

| Way to obtain `festival`'s 12 million agent steps | Time |
| --- | --- |
| Build every request | 11 to 14 s on 8 cores, extrapolated from the verifier's 0.9 to 1.1 million records/s |
| Compute each agent alone | 1.6 s on 4 cores |

A test flips one bit in each byte of a request, and requires another response or an error for all bytes but the run id's.
The cost: agents never react to each other by moving. The scheduler cannot tell, since it sees only positions.

The stub parses a request up to the agent's `y` and hashes the rest. `BenchmarkCall` on 8 cores, client included, gives 62,000,
33,000 and 18,000 calls/s with 5, 200 and 3,000 neighbors. Computing a response takes 2 µs; the rest is HTTP.
One stub process answered 106,000 calls/s on 512 connections, at 72 µs of CPU each, on a shared 32-core machine with a load average of 86.
In a profile, writing the response took 40% of a connection's goroutine and parsing headers 16%, so `net/http` was kept.
With 2,000 open calls at time scale 1, responses arrived 0.7 ms after their nominal time at the median and 35 ms at p99, and never early.

## Calibration

The dimensions of the examples were fixed in advance: 20,000 agents, 600 steps, a 2 km square, R = 10 m, v = 2 m, 1,000
Zipf-weighted venues, and 3,000 agents in a 40 m plaza for 120 steps. That leaves three constants open: the routine's length (600 to
1,200 steps), how a venue is chosen (the nearest of 8 draws, since an agent covers only 1.2 km in a whole run) and venue size.
They were set once, before any scheduler ran. The first result was within about 3% of the prior estimates, so nothing was tuned.

| Seconds per world step, computed | Starting estimate | These examples |
| --- | --- | --- |
| Pinned lockstep, 1,000 / 4,000 slots | 38.91 / 18.60 | 38.80 / 18.77 |
| Shared lockstep, 1,000 / 4,000 slots | 26.71 / 11.97 | 26.70 / 11.97 |
| Lower bound, `town`, 4,000 slots | 4.98 | 5.06 |
| Lower bound, `festival`, 4,000 slots or more | 5.78 | 5.61 |
| Lower bound, `plaza`, 20,000 slots | 7.54 | 7.49 |
| Cluster rule, `festival`, 1,000 / 4,000 / 20,000 slots | 19.93 / 8.52 / 7.98 | 19.93 / 8.33 / 8.00 |
| Cluster rule, `town`, 4,000 slots | 7.77 | 8.02 |

| `festival` at step | 100 | 180 | 220 | 240 | 359 | 380 | 420 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Agents in the plaza | 119 | 121 | 1,717 | 3,076 | 3,081 | 1,242 | 102 |
| Mean neighbors | 4.5 | 6.4 | 16.6 | 29.9 | 30.0 | 12.5 | 6.4 |
| Most neighbors | 40 | 45 | 194 | 232 | 242 | 118 | 53 |

About half of the agents are walking at any step.

## Walking in straight segments

`unpredictable_share` should be the only large source of mispredictions, or a figure for "5% unpredictable" means nothing.
Rounding the exact direction to integers at every step would alternate between two velocities, which no "keeps walking" predictor
matches. Agents use 17 fixed strides per quadrant instead, always the one on the same side of the straight line. Measured: about 1%
of agent steps change velocity. The default share of speech is 0.2, the assumption under which prediction's goal was stated.

## Redrawing latency

A hedge should redraw a share r of the log-latency variance. The obvious formula, `z = sqrt(1-r) * fixed + sqrt(r) * fresh`, makes the
ordinary call's latency depend on r, so runs with different r would have different baselines. The stub draws the ordinary call's `z0`
first, and samples the shared component given `z0`:

    z = (1-r) * z0 + sqrt(r * (1-r)) * w + sqrt(r) * fresh

`w` is common to all later attempts. The variance is 1 and any two attempts have correlation 1 - r; a test checks both on 100,000 samples.
`fresh` is keyed by the last field of the `Idempotency-Key`, so the planner can compute exactly what the stub will sleep. A retry with
the same key therefore takes as long as the call that it repeats.

## Reading scenarios

Decoding YAML straight into structs loses the line of a value that is well-typed but out of range, and the library's errors name Go types.
The loader walks the parsed nodes itself and records each key's line, which also gives `KEY=VALUE` overrides the same validation.
Two wrong assumptions surfaced in tests: parsing a coordinate as a float accepted `1.00000000000000000001`, and JSON is not quite a subset of
what the YAML parser reads, which refuses the surrogate pair escapes that Python writes for an emoji.

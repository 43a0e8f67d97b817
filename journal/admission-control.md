# Admission control

## The problem

[The second controller](second-admission-controller.md), whose entry also describes the generator, exceeded 0.05 failures a call on a quarter
of the random backends. Some collapsed into timeouts, as did a slow server after five instant steps of 2,000 agents.

## The design

- **Window.** The limit is goodput times a target latency, which is a sixteenth of the timeout, or less while a queue stands. A cut that lowers
  goodput is undone. This replaces the ceiling, the search and its trials. Each endpoint has its own window.
- **Instant responses** add one call for every 128, until there have been 65,536. No controller can tell a service that is always fast from one that
  is about to become slow, so this is a trade-off. By calculation, a fast service needs about 360 round trips to pass it: 0.4 s at 1 ms, 3.6 s at 10 ms.
- **Throttle.** A failure cuts one step and a success undoes 0.022 of one, so these steps cause at most 0.022 failures a call under a constant
  limit. Searches after a change cost more, and nothing bounds them.
- **A history** of the last 1,024 calls, in the order of their starts, measures the accepted rate and the share of failures.
- **Outages** are polled and cut nothing. **Background failures** are presumed when cuts do not lower their share. A sequential test at the
  restored level and brief drops below it can refute that.

## Results

Seeds 3,000,000 to 3,000,999 ran once, at 654b4f1, in virtual time. [The manual](../docs/performance.md#backends-with-limits) has their
distribution. The second controller had other unseen seeds and an older order. The worst seeds were not traced, so that they stay unseen.

| | Second | Third | Target |
| --- | --- | --- | --- |
| Share: median, worst 1% | 98.6%, 50% | 99.5%, **60%** | 97%, 85% |
| Backends below 85% | 112 | 58 | 10 |
| Recovery misses | 124 of 399 | **73** of 412 | 0 |
| Above 0.05 failures a call | 255 | **82** | 0 |
| Backends with repeated calls | 41 | **18** | 0 |
| Runs below 95% beside a broken one | 7 of 113 | **6** of 129 | 0 |
| Lines; named constants | 1,497; about 30 | **1,741; 42** | 800; 20 |

Without caches and GPUs, the worst 1% is 82%. Without comments and blank lines there are 1,298 lines, and the formulas contain further numbers.

## The first throttle, with a failure budget

At 13f5b17, a debt of failures slowed the searches, and background failures were tolerated for a growing count. Seeds 0 to 1,055 were used for tuning.
Both columns use the oracle of 668f91d. The second controller lacks seed 828, which had not finished. The third was measured without the broken runs.

| | Second | Third, first throttle | Target |
| --- | --- | --- | --- |
| Share: median, worst 10%, worst 1% | 98.7%, 84%, 54% | 99.0%, 86%, 55% | 97%, none, 85% |
| Worst 1% without caches and GPUs | 60% | 73% | |
| Backends below 85%; without caches and GPUs | 108; 43 | 96; **50** | |
| Recovery misses | 159 of 461 | 120 of 462 | 0 |
| Above 0.05 failures a call; above 0.1 | 276; 144 | 153; 41 | 0 |
| Backends with repeated calls | 33 | 19 | 0 |
| Lines | 1,497 | 1,342 | 800 |

The guess that a failure budget would meet the targets by construction was wrong. It covers the steady state, but changes, quotas and background
failures each needed further rules.

These figures leave out caches and GPUs. The early sweeps were stopped after 769 to 862 of 864 backends, and most changed several things.

| Throttle | Below 85% | Above 0.05 failures |
| --- | --- | --- |
| The previous cycles, lengthened by a debt | 91 | 230 |
| Steps for each failure and success; a debt of up to 96 failures blocks searches | 144 | 147 |
| A debt of at most 24 that blocks nothing; a restart after instant steps | 74 | 180 |
| Searches aim at the concurrency of successes, and wait for two quota intervals | 64 | 70 |
| The rate is measured from the start of a search; a new level gets further searches | 40 | 148 |

- An estimate of the background's share absorbed failures that load caused, up to 2.6 a call.
- Restoring a saved level after futile cuts sent thousands of calls at once if the throttle had been off.
- Six single constants of the last row moved the first figure between 41 and 45. Earlier searches gave 36 to 39, and 63 recovery misses instead of
  75, but 52 to 55 backends above 0.1 failures instead of 38.
- Keeping a proven latency after a successful cut raised a slow queue from 91% to over 95%. Backends with repeats rose from 9 to 20 in the same
  sweep, which also changed the limit for caches. Halving that latency left 16.
- Prefetching put the repeated call of a hung endpoint behind a hung call, which cost a minute. It now stops while an endpoint holds several hung
  calls, or is throttled.

## The second throttle, with a history

Failures are reported out of order, so counting accepted calls at each report was wrong after every burst. 52e9dfa replaced the debt and the count.
The figures of its intermediate versions were lost. These are seeds 0 to 219, with the same order and oracle in both columns.

| | First throttle | Second |
| --- | --- | --- |
| Share: median, worst 10%, mean | 99.3%, 85%, 96.2% | 99.5%, 90%, 98.0% |
| Backends below 85%; without caches and GPUs | 22; 13 | 10; 2 |
| Recovery misses, of 114 | 28 | 18 |
| Above 0.05 failures a call; above 0.1 | 30; 7 | 14; 3 |
| Backends with repeated calls | 6 | 6 |
| Runs below 95% beside a broken one, of 18 | 1 | 2 |

It is about 350 lines longer. The sweep showed none of the following faults but the fifth, and their fixes moved its counts by at most 2.

| Fault | Found by | Fix |
| --- | --- | --- |
| After a few responses of a minute, the mean latency kept the rate at 0.1 calls/s. | The property test of recovery | The mean covers at most 16 latencies of calls. A quiet of 144 latencies starts a search. |
| After a failover, adopted calls looked instant, and the inherited rate was discarded. | A unit test | Their latency comes from Little's law. |
| A quota of 100 calls in 10 s stayed at 12 calls/s, because all of each `Retry-After` counted as idle. | A unit test | Only the part beyond the poll's own pause does. |
| Errors of 45 ms were polled one at a time, so a budget paused the run after about 30 s. The first throttle did so too. | A fault case | An outage of errors is not polled. |
| The first version of that fix let successes pass for late reports: 63 failures a call. | Seed 109 | A success ends such an outage. |
| A limit of 2 calls failed 1.7 calls for each success indefinitely, since each cut seemed a rise until later failures corrected it. | The test for the previous row | The correction ends the rise, and each search lowers the best level. |
| A limit in the first 15 s left no best level, and outlasted its cause by 144 latencies. | Real processes | A search is also due whenever the throttle's age has doubled. |

**Wrong guess:** seed 15, a small cache at 78.5%, seemed to need a smaller window. Slowdowns of 1.1 to 2 instead of 2.6 gave 49% to 81%, and
1.5 lowered the mean of 12 caches from 91.8% to 90.2% or 91.1%. With the best fixed limit forced after 12 s, the rate still took 40 s to follow. The order's
peak of running calls decayed in latencies of the former window. In current latencies it gives 82.5%, and a mean of 92.4%.

## Real processes

Shares of the attainable rate, with all processes on 2 cores, at most 1.7% steal, and every record checked. The first figure of the third
controller is from the code of 52e9dfa. The second is from c6b766d for the services that answer 429, and otherwise from 654b4f1.

| Example | eff135c, 32 cores | Second | Third | With a killed coordinator |
| --- | --- | --- | --- | --- |
| `queue` | 98.0 | 95.8 | 96.5, 97.8 | 96.8 |
| `share` | 98.8 | 98.3 | 97.3, 97.4 | |
| `batch` | 95.1 | 94.3 | 97.4, 97.6 | |
| `capacity-change` | 97.0 | 96.9 | 96.6, 96.6 | |
| `call-limit` | 92.6 | 88.5 | 92.6, 91.8 | 92.2, 92.2 |
| `token-limit` | 92.8 | 93.3 | 93.6, 93.6 | |
| `concurrency-limit` | 93.4 | 91.8 | 93.8, 93.7 | 93.7, 93.8 |
| `retry-after` | 97.6 | 99.5 | 98.1, 99.3 | |
| `hung-endpoint` | 95.1 | 95.5 | 95.8, 96.3 | |
| `slow-endpoint` | 96.6 | 92.2 | 95.3, 95.5 | |

On the plain stub, 12 steps of `town.yaml` on 4,000 slots took 76.0, 78.5 and 80.0 s for the seeds 42 to 44, against 76.8, 76.8 and 77.8 s at eff135c.
So two of three miss the aim of 1%. In virtual time the versions are within 0.1%, and the 2 cores were about 88% busy, so CPU time is the likely cause.

In the planner, `cache-5000` and `cache-2500` on 1,000 slots have 91% and 59% hits, and are 2.65 and 1.95 times as fast as the best lockstep.
Earlier real runs had 89% and 61%, and 2.51 and 1.98.

## What still misses

- Caches and GPUs are 44 of the 58 unseen backends below 85%.
- A run stalls beside another on the same URL whose every request gets 429 with `Retry-After`. The rejected run holds no slot, so it gets every poll.
- Random failures of 10% or more can be recognized late, above all beside a true limit.
- An endpoint that takes 2 calls rejects up to 30 of its first window. That alone is 0.05 for each of the 600 calls in its shortest timeline.
- While 85% of calls are rejected at random, the rate is 0 to 2 calls/s, where the second controller made 14 to 21. With 20% from the start,
  the first 15 s get a quarter of its calls. With 2% and a `Retry-After` of 1 s, a minute gets 8% to 12% fewer. Each is one or two runs of real processes on a loaded machine.
- If a run's limit is lifted before a higher level was ever seen, finding that takes as long as the limit has lasted, up to 144 latencies.

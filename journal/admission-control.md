# Admission control

## The problem

[The second controller](second-admission-controller.md), whose entry also describes the generator, exceeded 0.05 failures a call on a quarter
of the random backends. Some collapsed into timeouts, as did a slow server after five instant steps of 2,000 agents.

## The design

- **Window.** The limit is goodput times a target latency, which is a sixteenth of the timeout, or less while a queue stands. A cut that lowers
  goodput is undone. This replaces the ceiling, the search and its trials. Each endpoint has its own window.
- **Instant responses** add one call for every 128, until there have been 65,536. No controller can tell a service that is always fast from one that
  is about to become slow, so this is a trade-off. By calculation, a fast service needs about 360 round trips to pass it: 0.4 s at 1 ms, 3.6 s at 10 ms.
- **Throttle.** A failure cuts one step and a success undoes 0.025 of one, so these steps cause at most 0.025 failures a call under a constant
  limit. Searches after a change cost more. A budget of 0.04 slows them, but does not bound them.
- **Outages** are polled and cut nothing. **Background failures** are recognized when cuts lower goodput, and then tolerated for a growing count.

## Results

Seeds 0 to 1,055, which were used for tuning, in virtual time. Both columns use the oracle of 668f91d. The second controller lacks seed 828,
which had not finished. The third was measured without the broken runs. Undone cuts restored 9% less than they now do.

| | Second | Third | Target |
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

## What was tried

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

## What still misses

- Caches and GPUs are 46 of the 96 backends below 85%, and quotas 14. The median of quotas fell from 95.6% to 94.2%.
- Random failures of 10% or more can be recognized late, above all beside a true limit.
- An endpoint that takes 2 calls rejects up to 30 of its first window. That alone is 0.05 for each of the 600 calls in its shortest timeline.
- Processor sharing has 11 of the 19 backends with repeats.

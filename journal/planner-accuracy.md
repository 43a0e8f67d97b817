# How accurate a plan is

`outstep plan` runs the real scoreboard and dispatcher in virtual time. It models two fixed delays and no CPU time. These comparisons,
made before de8214a, show when that suffices.

On separate machines, 9 of 11 long `festival` runs took within 5% of the plan without overhead. One at 20,000 slots took 6% longer.
Hedged lockstep, whose barrier starts 20,000 calls at once, took 8% longer.

The table has shorter runs of `outstep bench` against `outstep plan` with the same settings, with 300 B records. All processes ran on one
32-core machine at a load average of 100 to 270. Speculation is hedging at 0.17 and prediction at 0.08,
with redraw share 0.5.

| Scenario | Steps | Slots | Time scale | Planned | Measured | Error |
| --- | --- | --- | --- | --- | --- | --- |
| `quickstart` | 40 | 100 | 1 | 209.0 s | 209.8 s | -0.4% |
| `quickstart` | 40 | 1,000 | 1 | 165.4 s | 165.8 s | -0.2% |
| `quickstart`, speculation | 100 | 1,000 | 1 | 202.2 s | 200.8 s | +0.7% |
| `festival`, speculation | 45 | 20,000 | 0.5 | 50.9 s | 60.5 s and 67.8 s | -16% and -25% |

The last row, run twice, asked for 22,000 calls a second from that overloaded machine. So a plan holds only while
servers, workers and the model service keep up.

## The cost of a plan

A plan of `cache-5000.yaml` cost seven times as much as one of `festival`. The suspect was the cache's order, but one simulation takes
10.6 µs a step with the cache and 6.8 without. The cause was the search for the sufficient slot count. It rose by 20% a simulation from
the count that suffices if every call hits, but more slots cause more misses. The increment now follows the last simulation's slowdown.

| 30 steps, one row, single runs on two cores of a loaded machine | Simulations in the search | µs a step |
| --- | --- | --- |
| `festival`, before and after | 1 | 14, 15 |
| `cache-5000.yaml`, before | 10 | 99 |
| After | 6 | 69 |

Four of the six lie between 1% and 7% above the unlimited time, where the wall time hardly depends on the slots. So the answer is
imprecise there: 9,743 slots before, and 11,327 after.

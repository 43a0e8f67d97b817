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

### The search was still sequential

The whole plan was then reported to take 14 minutes. All figures below are single runs of `cache-5000.yaml` on one to three cores of a
loaded machine, in CPU time of the simulating thread. The same simulation varied by up to 60% with the load, so only the counts are exact.

**No cost grows with the run.** With unlimited slots, a step took 21 µs at 30 steps, 17 at 120 (with the gathering at step 48) and 14 at 600.
The profile is flat: no function has over 5% by itself. The scoreboard's search has 23%, and `order.Queue.Take` 3 to 4%. So a simulation of 600
steps takes 110 to 220 s, and a plan takes as long as its longest chain of simulations. That was the unlimited run and then each probe.

| Change | Probes at 30 steps | Answer | Probes at 600 steps | Answer |
| --- | --- | --- | --- | --- |
| Before | 4 in sequence | 5,641 | 3 in sequence | 2,726 |
| Start between the rows of the plan | 2 in sequence | 4,892 | not run | |
| Also fixed candidates, on 1 core | 2 in sequence | 5,762 | not run; the search requests 4 | |
| Also prefetch on idle cores | 8 at once, of which 6 are canceled (`GOMAXPROCS=16`) | 5,762 | 5 in 3 rounds (2 cores) | 3,056 |

At 30 steps, the rows are identical before and after. The answers differ within the search's 20%.

- **The rows bound the search.** It used to run beside them and ignore their results. In a model with wall time proportional to
  slots^-0.15, -0.4 and -1 and 200 thresholds each, the mean number of probes fell from 4.3, 3.2 and 4.8 to 2.8, 2.6 and 3.3. At 600 steps
  the rows do not help, since the answer lies between the first guess and the row of 4,000.
- **Fixed candidates gain nothing alone.** The guess was that whole increments of 20% would avoid probes such as 4,801 after 4,892.
  A similar rule in the model needed 2.9, 2.4 and 2.9 probes, and at 600 steps they cost one more than before. They are kept because they
  make the probes known in advance.
- **Prefetch shortens the chain.** The 600 steps have six candidates, so with eight cores or more the chain should be two simulations instead
  of four: about 290 s instead of 551 s. That is computed, not timed. It costs CPU time on cores that would be idle: at 30 steps, eight probes
  instead of two. It is off without a cache model, where the first probe is usually the answer.
- **Not tried.** Keys stored in the backend's heap could save up to 5%. The usage map of a report (3%) cannot be reused, because the ledger
  returns it for later reports. The row of 20,000 slots equalled the unlimited run at all three lengths, but nothing guarantees that, and
  omitting one would not shorten the chain.

On an idle 32-core machine, the whole plan of 60 steps then took 32.4, 33.8 and 35.0 s instead of 70.4, 62.6 and 66.4, for a tenth more CPU time.
Its row of 4,000 slots was already sufficient, which the earlier search had ignored: that one answered 5,420.

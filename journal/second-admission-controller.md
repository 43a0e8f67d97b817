# The second admission controller

[The present controller](admission-control.md) replaced this one. The generator described here is unchanged.

## The problem

[The first controller](first-admission-controller.md) got a rule for each backend that had failed it, and other backends still found cliffs.
With 256 slots and calls of 1 s, it made 4 to 7 calls a second while a random 60% were rejected, and 1 to 4 from 10 s after that ended. After
a limit of one minute it stayed at 5% to 32% of its rate. So this time the test came first.

All figures are from virtual time, one deterministic run each. The GPU model is a roofline estimate, and was not measured on a GPU.

## The generator

`test/admission` draws a backend and its timeline from a seed, and drives the real dispatcher. It was committed in 9143084, before any new controller.

- There are eleven kinds: unlimited, queue, processor sharing, batch, prefix cache, GPU, limits on calls, tokens and concurrency, a quota for each
  interval, and load shedding. They have 1 to 64 endpoints, latencies of 5 ms to 3 minutes, and 0.8 to 100 times the slots that they need.
- A timeline has up to two events, at one endpoint or all: another capacity, a slowdown, random failures, an outage or a temporary limit.
- A phase lasts for at least 300 latencies, a minute and 10,000 calls. Real runs take hours, and replicas take minutes to start. Outages and
  temporary limits last for 10 to 120 latencies or seconds. To bound the CPU time, the total capacity is at most 266 concurrent calls.
- The oracle tries fixed limits around the true capacity of each phase, and keeps the best that causes at most 0.05 failures a call. It is measured in
  the steady state, so it pays for neither the start nor a change, and only the rejected step waits for a `Retry-After`.

Two bugs were fixed before that commit, because the old controller beat the oracle by up to 2.2 times: the oracle's rate counted instant responses,
and a shedding server had no capacity. One change came later: the fixed limits now set `IsFixed`, since the new rule for the lowest step exceeded them.
The generator and the scoring are unchanged. The oracle uses the product's order and routing, so delete its cache when those change.

    go test ./test/admission -run TestSweep -v -timeout 0 -first-seed 1000000 -seed-count 1000

The scores have these limits:

- The oracle may cause 0.05 failures a call, but the controller's share counts however many it causes. On seeds 2,000,000 to 2,000,219 at ea4fd16,
  12 shares exceeded 103%, and 8 of those exceeded that bound. The median was 98.1% with or without the backends above the bound.
- Repeated calls count only within a normal phase, so the timeouts after a slowdown or a loss of capacity do not.
- A paused run is resumed at once and `retry_timeout` never ends, so a needless pause costs nothing.
- A backend's endpoints are equal except during an event, all agents have the same distribution of latency, and no call hangs alone.

## Three controllers

These seeds were used for tuning. Recovery is in units of its target, which is 10 latencies or 2 s.

| | First, seeds 0 to 329 | BBR, 0 to 109 | Kept, 0 to 329 | Target |
| --- | --- | --- | --- | --- |
| Share of the best fixed limits: median | 97.1% | 95.2% | 97.8% | 97% |
| The worst 10% | 58% | 40% | 77% | |
| The worst 1% | 34% | 7% | 44% | 85% |
| Backends below 85% | 92 | 36 | 54 | |
| Recovery: median, and misses | 0.85; 78 of 166 | 0.45; 22 of 58 | 0.45; 65 of 166 | 1 |
| Failures that load causes, a call: worst 10%, worst 1% | 0.47, 529 | 2.7, 5.1 | 0.13, 1.5 | 0.05 |
| Backends above 0.05 | 79 | 57 | 86 | |
| Backends with repeated calls | 22 | 15 | 16 | 0 |
| Runs below 95% beside a broken one | 11 of 36 | 0 of 8 | 3 of 36 | 0 |

The first column is from 9143084, so it also lacks [failure attribution](failure-attribution.md) and [the order for GPUs](gpu-order.md), as does its oracle.

**BBR** (8ae3bfb, removed in b72ac51) sets the window to a gain times the highest goodput times the lowest latency, and paces starts while calls
fail. Only its gain was tuned: 2, 4 and 8 gave medians of 93.9%, 95.2% and 95.2%. The table has 4.

**The kept one** has a ceiling against timeouts, one search for the window of all of a run's endpoints, and a throttle. Its medians by kind:

| Unlimited | Queue | Share | Batch | Cache | GPU | Calls | Tokens | Concurrency | Quota | Shedding |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 99.8% | 98.2% | 98.8% | 99.2% | 87% | 79% | 98.0% | 92% | 97.3% | 95% | 99.3% |

The aim was 800 lines and 20 constants. It has about 1,340 lines with comments, 30 named constants, and more numbers within its formulas. The guess that one
mechanism would cover both the generator and the earlier unit tests was wrong.

## What was tried

Each figure is from seeds 0 to 109. Most sweeps changed several things, so the gains are not separate.

The throttle:

- Pausing the endpoint at every `Retry-After` gave a median of 77% under limits on concurrency, on 330 seeds. Now only an endpoint that accepts no call is paused.
- Counting calls in flight as accepted gave negative counts after bursts, and polls that never ended. A cycle now ends at the index of the rejected call.
- Choosing between rate and concurrency by which varies less between cuts stayed with concurrency under a rate limit, at 32% to 37%. The level creeps down
  by one call at each cut, which looks stable. Overload below the level now counts against it.
- Counting every failure below the limit as background let a shedding server reach 4.5 failures a call. Only those after an accepted call count now, and a cut
  deepens with the background. Counting a whole excess as one failure gave odds of 0.12 where they were 0.32, and a share of 6%.
- A probe of `exp(progress^5)` sent thousands of calls before the first rejection returned. It is now a polynomial, and bounded by the delay of a rejection.
- A cycle's mean rate is below the limit if the bucket is small. Blending in the last rate raised the median under token limits from 89% to 91%, and the worst from 67% to 88%.
- Polling an endpoint that answers 500 delayed the pause that errors must cause, and a fault case found that.
- After an outage, the one call that a service held became the limit, and nothing started until it timed out. A fault case found that too; the generator holds no single call.

The search:

- A price of 0.1 for the logarithm of concurrency loses about 10% on a server that batches. It is 0.03, and 0.3 while a long queue stands.
- The count of successes understates goodput after a decrease, because the long calls remain. Little's law on their latencies was worse. The search averages
  the count with Little's law on the geometric mean of the calls that started under the new window.
- Trials fail on a GPU, whose goodput varies by 20% with the share of misses. On 48 steps of `gpu.yaml` with 8, 12 and 32 GPUs, they gave 44.4, 29.2 and 12.4 s
  a step. Steering them by evictions gave 40.6, 26.1 and 11.5. [A target for the slowdown](gpu-order.md) replaced that, and gives 38.5, 25.3 and 10.2.
- Sharing the mean latency between endpoints made a fast endpoint's responses look instant beside a slow one.

## The examples

Seconds in the planner, with the slots that each file names. The first row is from 9143084.

| | `queue` | `share` | `batch` | `capacity-change` | `call-limit` | `token-limit` | `concurrency-limit` | `retry-after` | `hung-endpoint` | `slow-endpoint` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First | 313.3 | 310.7 | 318.3 | 319.2 | 107.8 | 105.5 | 104.0 | 503.1 | 169.9 | 171.2 |
| Kept | 317.5 | 315.1 | 319.1 | 325.8 | 108.1 | 104.9 | 103.8 | 492.3 | 172.1 | 173.6 |

`retry-after` now has 0.054 rejections a call instead of 0.005. `town.yaml` for 12 steps on the plain stub:

| Slots, time scale | 4,000, 1 | 20,000, 1 | 4,000, 5 | 4,000, 0.1 | 4,000, 0.01 | 20,000, 0 |
| --- | --- | --- | --- | --- | --- | --- |
| First | 75.29 | 70.47 | 377.0 | 7.68 | 0.93 | 0.18 |
| Kept | 75.24 | 70.49 | 377.2 | 7.73 | 1.14 | 0.27 |

Very fast responses open the window more slowly than before, so that a few instant steps cannot flood a small server.

## A service that waits for a batch

The first controller doubled its window after half a timeout without a response, and so served batches of 33 to 1,000 calls without a timeout, after
a wait of over 30 s. Nothing general replaces that, since such a service looks like a slow one until it answers. Its 95 lines are deleted, and
`model.calls_per_endpoint` gives it the whole batch at once.

## Held calls

A run that has started no call for four latencies starts its lowest queued steps beyond the windows. Not counting old calls toward the window was
rejected without being built: among instant responses, slow calls look held, and the window would grow without bound.

## A second pass over the worst seeds

The figures above are from 95f65fb. Traces of the worst seeds then led to ff1bd1c. The oracle of caches and GPUs was computed again, since the order changed.

| Seeds 0 to 329 | 95f65fb | ff1bd1c | Target |
| --- | --- | --- | --- |
| Share: median, worst 10%, worst 1% | 97.8%, 77%, 44% | 98.8%, 85%, 56% | 97%, none, 85% |
| Backends below 85% | 54 | 33 | |
| Median of caches, and of GPUs | 87%, 79% | 88%, 90% | |
| Backends with repeated calls, and the most for each success | 16, 0.52 | 9, 0.010 | 0 |
| Recovery misses | 65 | 61 | 0 |
| Backends above 0.05 failures a call | 86 | 86 | 0 |
| Lines | 1,341 | 1,498 | 800 |

`gpu.yaml` takes 38.2, 25.1 and 9.4 s a step. The other backend examples of the table above are within 1.2% of it, and `retry-after` has 0.043 rejections a call.

Repeated calls:

- **Wrong guess:** instant steps did not cause the repeats of seed 288, which has none. One short call was taken as a goodput. Three responses now count as chance.
- The calls that bypass a window kept it full, so the bypass never ended. Any success within a window now ends it.
- **Removed:** instant responses raised the ceiling only to 10,000 calls a second (0599a6d). That cut the real peak rate by 3 to 7 times. Exempting
  `kind: stub` (ff1bd1c) made the benchmarks differ from a user's service, and ending the limit after 120,000 responses (bc06396) protected
  only 6 steps of 20,000 agents, for 12 s of every fast run. The limit and its test are gone, so **this fault remains**: after 5 instant steps of
  4,000 agents on 2,000 slots, a FIFO server of 2.5 calls a second gets 2,275 timeouts.
- **Rejected:** a prototype gave a step number only the initial window until one of its calls answered instantly, and started its first 8 calls
  out of turn. In virtual time, on 8,192 slots with calls of 20 to 50 ms, 20,000 agents lost 1.3% to 3.8% of their rate, or 16% at one position,
  and 2,000 dense agents lost 29%. It removed the timeouts in 2 of 7 scenarios. If 10% of the slow step's calls stayed instant, 1,959 of 2,384 remained.
- Without that limit, seed 9 rose from 1.8 to 2.4 failures a call, above the long test's bound of 2. Instant responses now raise nothing
  during the first 32 successes, which gives 1.7; 512 gave 2.1. That choice rests on this one seed, which is sensitive to any change.
- Stopping the growth at any queue of fast calls left two backends at 40% and 55%.
- A server whose excess calls hang had about 36,000 timeouts in 20 minutes with 2,000 slots. With `hangLimit`, under 1% of its calls time out once
  the first excess has. Without the rule that undoes a futile limit, random hangs lose over half of the goodput.
- Dividing the safe limit by 3 instead of 2 for a call that may have waited left 6 backends with repeats, but `batch` took 2.5% longer.

Caches and GPUs, as mean shares capped at 1. Much of the loss was in the order, not in the window:

- Pairs with instant responses, and pairs from a much larger window, hid the cache. With these and the changes above, caches rose from 82% to 89%.
- A server that reports cached tokens starts with a ceiling of 2 latencies of goodput: 81% on GPUs, against 78% with 4.
- After a window shrank, 1,800 warm steps waited in order of arrival, and most missed. Returning them to the block raised the worst 1% of 140 from 41% to 54%.
- A trial block of 4 steps instead of 2 raised GPUs from 82% to 86% on 30 seeds, and 8 instead of 4 from 85% to 88% on 70.
- These gained under 1 point: an earlier retry of that trial, a lower significance, a faster decay of the peak, an earlier start of `batching`, and another target of evictions.

The throttle, on the 150 backends that reject calls. At first the mean was 93.7%, and 82 were above 0.05 failures a call:

| Change | Mean | Above 0.05 | Kept |
| --- | --- | --- | --- |
| No rule for futile cuts | 93.8% | 75 | No: 60% of random rejections leave 9 of 256 calls a second |
| No earlier probe below the best rate | 93.0% | 82 | No |
| No rule for quotas | 93.8% | 87 | No: its test fails |
| No rule for small buckets | 92.2% | 73 | No |
| Cycles of 36, or 64 calls | 93.9%, 93.4% | 96, 66 | No |
| Count the calls that succeed while a rejection returns; no background after a collapse | 94.5% | 83 | Yes |
| Then, longer cycles while failures exceed 1 in 28 | 94.3% | 67 | No: 16 below 85% instead of 11 |
| Instead, background only below a proven limit, and one call more or less is no sign of a rate limit | 95.1% | 86 | Yes |

So no ablation allowed a deletion. The search was not ablated.

## Unseen backends and real processes

Seeds 1,000,000 to 1,000,999 ran once, at 2e52809. Their shares had a median of 98.6%, and were 84% and 50% at the worst 10% and 1%. 112 are below
85%, 124 of 399 recover too slowly, 255 exceed 0.05 failures a call, 41 repeat a call, and 7 of 113 fall below 95% beside a broken run.
The worst two collapse into timeouts: 1000092 (GPUs, 7%) and 1000331 (a shared server with calls of 45 s, 11%). They were not investigated, so
that these seeds stay unseen.

The examples on real processes at that commit, as the share of the attainable rate. Each ran once, with all processes on 2 cores. The figures
of eff135c are from a 32-core machine, so a part of each difference may be CPU time.

| Example | eff135c | Now | | Example | eff135c | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 98.0 | **95.8** | | `token-limit` | 92.8 | 93.3, but **0.12** rejections a call |
| `share` | 98.8 | 98.3 | | `concurrency-limit` | 93.4 | 91.8 |
| `batch` | 95.1 | 94.3 | | `retry-after` | 97.6 | 99.5 |
| `capacity-change` | 97.0 | 96.9 | | `hung-endpoint` | 95.1 | 95.5 |
| `call-limit` | 92.6 | **88.5** | | `slow-endpoint` | 96.6 | **92.2** |

## What still misses

- Caches and GPUs are 19 of the 33 backends below 85%. Most of the worst report no cached tokens or have instant responses, and the cache is found late.
- A `Retry-After` far above a quota's interval is honored during each outage, which the oracle does not do (30%).
- Under a token limit, one large call is taken for overload (67%).
- With few slots for each of many small endpoints, no window applies, and the share is 78%.
- Endpoints that take 2 to 4 calls need dozens of latencies for a cycle of 48 calls. They recover slowly, or exceed 0.05 failures a call, above all with instant responses.
- The remaining repeats are on servers that need a large share of the timeout for the first window.
- Steps of 30 ms or more open the window as model calls do, so much slower ones after them can time out.
- If 13% of calls time out at any load, 3 of 12 runs stay below 30% of their slots for 40 minutes.

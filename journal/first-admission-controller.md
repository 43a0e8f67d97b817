# The first admission controller

This controller was replaced in 173e306; see [admission-control.md](admission-control.md). Its last version is in 34e960c. The rules for health
and the size of the first window still apply.

## The problem

Every slot was filled whenever a step was ready. With 4,000 slots on a server that answers 32 calls/s, each call waited longer than
`model.timeout`, and the server worked on abandoned calls. A limit of 200 calls/s with a burst of 10 gave 27 steps/s and 95 rejections a
call. Each worker balanced URLs alone, so 60 one-slot workers each lost their slot to a hung URL.

Endpoints are now objects of the pure dispatcher, with three controllers: a window, a throttle and health. Unless marked otherwise, the
figures are from the planner in virtual time, one deterministic run each, with the stub's latency (mean 1 s, at most 8 s). "Share" is that
of the attainable rate over the whole run. It includes the last calls, so a run of 100 s cannot exceed about 94%.

## The window: four rules

Commit 83fc9d4 has all four, selected by `dispatch.WindowRule`. All start with 32 calls. AIMD doubles until a call takes half the timeout,
then halves and adds one call a round. The gradient rules multiply the window by 2 x reference latency / latency, where the reference is the
lowest mean of a round or an average over 100 rounds. The three alternatives were not tuned.

Share, and percent of calls repeated:

| Backend, slots | None | AIMD | Gradient, lowest | Gradient, average | Goodput probing |
| --- | --- | --- | --- | --- | --- |
| FIFO, 32 at once; 4,000 | 7%, 27 | 95%, 5.0 | 100%, 0 | 100%, 0 | 99%, 0 |
| Shared, 32; 4,000 | 79%, 27 | 98%, 0.5 | 99%, 0 | 99%, 0 | 99%, 0 |
| The same, 8 times as long | 97%, 3.2 | 100%, 0.1 | 100%, 0 | 98%, 2.4 | 100%, 0 |
| Batch of 128 at 4x latency; 4,000 | 78%, 27 | 90%, 0.5 | 96%, 0 | 98%, 0 | 95%, 0.1 |
| FIFO, 4 calls of 6 s; 256 | 47%, 13 | 86%, 2.3 | 97%, 2.8 | 89%, 11 | 98%, 0.4 |
| Shared, 4 calls of 2.4 s; 256 | 89%, 12 | 97%, 1.7 | 80%, 25 | 80%, 24 | 99%, 0.4 |
| Shared, 32; 90% idle steps | 97%, 2.2 | 95%, 0.7 | 11%, 0 | 93%, 0.2 | 99%, 0 |

The attainable rate here uses the mean latency of all attempts, which flatters a rule that repeats long calls.

Seconds on the unlimited stub, 20,000 agents, 4,000 slots unless noted:

| Case | None | AIMD | Gradient, lowest | Gradient, average | Goodput probing |
| --- | --- | --- | --- | --- | --- |
| 1,000 slots | 205.7 | 210.0 | 210.0 | 209.9 | 206.2 |
| 4,000 slots | 169.9 | 176.1 | 176.4 | 176.2 | 170.6 |
| 20,000 slots | 165.4 | 171.8 | 172.1 | 172.0 | 166.3 |
| Time scale 5 | 849 | 235,749 | 881 | 881 | 857 |
| Time scale 0.01 | 1.82 | 1.95 | 1.95 | 1.95 | 1.95 |
| 90% idle steps | 88.5 | 88.6 | 18,703 | 221 | 89.2 |
| Latency x1, x4, x0.3 by step | 338.3 | 25,679 | 343,447 | 648 | 339.1 |
| A crowd of 3,000 among 4,000 agents | 774.9 | 781.2 | 830.8 | 781.2 | 775.8 |

Any rule handles a steady finite server. The rules that act on latency fail where latency changes for another reason. So latency only
suggests an experiment, and goodput decides it.

**The start has a price.** Before the first response, an unlimited service and a laptop look alike. Doubling each round costs 4 to 6
latencies. Instead each success sets the window to the goodput during that call times a quarter of the timeout, which costs 0.4 to 0.9 s,
or 0.12 s at time scale 0. That is over 1% of a run shorter than about 90 latencies. Responses faster than 250 ms count by the square of
their latency, or else idle steps would open the window for model calls.

What went wrong on the way, and what each fix gained:

- **Counting responses is biased.** Under processor sharing, timeouts remove the long calls, so overload seemed to raise goodput, to 130%
  of capacity, and halving seemed to lose it. 4.9% of calls were repeated, and 4 of 40 random servers paused the run. Accepting a decrease
  when the *minimum* latency falls in proportion gave 0.03%.
- **Idle steps arrive in clusters.** With them in the count, 1.7% of calls were repeated. Without them, none.
- **Prefetched tasks are no load.** Counting them made one-slot workers' endpoints look twice as busy. No task is now prefetched while an
  endpoint is saturated, and a slow endpoint gets no more calls than a saturated one: together 75% to 94% on four small servers, one slow.
- **With a prefix cache, a queue is not free**, since each queued call enlarges the working set. On 20 servers with 20,000 slots a step
  took 15.2 s, against 9.5 s with exactly enough slots. Finer steps gave 12.0 s. Leaving the growth phase after the first streak of delayed
  responses, with a jump toward the highest concurrency that had no queue, gave 10.1 s.
- **A miss after a hit looks like a queue.** So the minimum must also exceed twice the first response's latency.
- **Calls that hang at random are no overload.** A fault case in which every tenth call hangs shrank the window to 2 and stalled for 20 s.
  A timeout among only fast responses now enlarges the window: 72 to 341 calls/s in a unit test of that case.

### Calls that take much of the timeout

The rules above were tuned on calls of at most an eighth of the timeout. On an unlimited service with slower calls, the horizon allowed no
growth, and calls of similar latency ended in bursts, so a halving seemed to keep the goodput. After an outage the window was 2, where one
round takes minutes. Calls answered in 20 latencies, of a possible 10,000, beginning 60 s and 12 latencies after the start or the outage:

| Latency | After the start | After 5 minutes without responses |
| --- | --- | --- |
| 10 s | over 9,500 | 40 |
| 20 s | 6,414 | 4,483 |
| 30 s | 1,269 | 1,211 |
| 45 s | 478 | 20 |

All are now over 9,500. The window keeps growing while latency stays that of the first round, and returns to its earlier size after an
outage. Requiring every decrease to lower the mean latency doubled the repeated calls under processor sharing, so that applies only to
calls of similar latency.

Two cases remained. With a mean of half the timeout and 3% of calls timing out, the window still fell below 20 (fixed below). And a shared server whose
longest calls take 80% of the timeout without any load paused 10 of 96 runs, against 8 before these changes.

## The throttle

Small token buckets need even pacing, and a concurrency limit needs a start right after each response. The throttle paces first, and
switches when rejections repeat at the same, highest concurrency. The rate follows a curve like CUBIC's, over a cycle of at least 48 calls
or 32 times `Retry-After`.

- Doubling the cut after each early rejection, with a steeper probe, gave 46% at a burst of 1 and 88% at a burst of 10, in runs of 100 s.
  A constant 3% gives 91% for both. Only rejections that cost a pause still deepen the cut.
- Tolerating an isolated rejection while honoring its `Retry-After` released 3,200 calls at once after the pause.
- Rejections that do not depend on load drove the rate to 2% of the possible at a share of 10%. The throttle now guesses at such a share
  and tolerates it. The first version let that tolerance reach 100%, which gave 220 rejections a call on one random backend. It is now at
  most 50%, and guesses back off.
- Calls that started in one decision counted as delayed at any rate. So one rejection left the throttle on, and prefetching and speculation
  off, for good. A call now counts only if pacing has recently admitted none.
- An hour in which 70% of calls were rejected drove the rate so low that 3 calls a minute started 5 minutes later. The 48 calls of a cycle,
  and `Retry-After`, now count for at most 60 s each.
- A limit with fixed windows of 10 s or more was used fully, but cost many rejections; see "Quotas".

## Health

Least-loaded balancing would give a 5x slower URL a quarter of the slots, or 80% of the attainable rate, so a slow URL gets only overflow.
A hung URL holds its first 15 of 60 slots until they are canceled. Letting those calls run beside their repeats was built first, but the
repeat's save cancels them a second later anyway. The same rule for a silent worker repeated 9% of calls in a long FIFO queue, so it now
needs later calls to have overtaken the worker's. A lost network path is the worker's to find, by TCP keepalive and `TCP_INFO`.

## Unseen backends

`go test ./internal/analysis/planner -run '^$' -bench Admission -benchtime 1x -sweep-seed 31337` draws 40 backends of each family, for 2
to 400 calls at once and 100 times as many slots, up to 10,000. Seed 1 was used for tuning. Seeds 777, 4242 and 9001 each exposed a fault
of the throttle, which was then fixed. Seed 31337 was run once, last:

| Family | Median share | Worst share | Worst repeats or rejections |
| --- | --- | --- | --- |
| FIFO | 99.2% | 96.6% | 0 |
| Shared | 99.4% | 95.9% | 0.47% repeated |
| Batch | 98.5% | 88.1%, in a run of 113 s | 0 |
| Call limit | 98.1% | 90.2% | 0.065 a call |
| Token limit | 98.2% | 60.0% | 0.17 a call |
| Concurrency limit | 97.8% | 91.8% | 0.048 a call |

The other seeds' worst finite servers had 93%. The worst limits combine a bucket of a few calls with a `Retry-After` of seconds: one long
response overdraws the bucket at any useful rate, and every rejection stops the endpoint. The most rejections occur at a few calls a second.

## Real processes

`outstep bench` on `examples/backend`, shortly before 3ea88d4, one run of about 150 s each on a heavily loaded 32-core machine:

| Scenario | Share | Rejections a call |
| --- | --- | --- |
| `queue`, `share` | 98.6%, 98.7% | |
| `call-limit`, `token-limit`, `concurrency-limit` | 93.3%, 93.7%, 94.7% | 0.013, 0.001, 0.011 |
| `retry-after` | 95.3% | 0.010 |
| `capacity-change`, at 20 s and 85 s | 95.3%; at least 96% in each 10 s but the last | |
| `hung-endpoint`, `slow-endpoint` | 93.6%, 93.4% | |

## After the recovery rules

The sweep above predates the rules for outages and slow calls (5e8a698). With them, the medians moved by at most 0.4 points, the worst
token limit fell from 60% to 57.5%, and `examples/backend/batch.yaml` on real processes fell from 97.0% to 95.0% (one run each).

## Bursts arrive out of order

A fast response to a call that met 31 others seemed to prove that 32 calls meet no queue. The planner delivers simultaneous calls in order,
so this held there. Real calls take different workers and connections, and any of the first 32 can be first in the server's queue. With up to
1 µs of random delay in the planner, a model of llama.cpp fell from 1.26x to 1.06x over 8 steps, near the real run's 16% of hits, and
with misses of 0.2 s the queue was never found. See [real-model.md](real-model.md).

The first fix counted only the concurrency that holds in any order of arrival. The slowest calls of a burst then looked like a queue, and 32
agents in lockstep on the unlimited stub took 100.5 s instead of 92.7 s. The lower figure now applies only if goodput agrees with it and most
of the burst is still open. Towns of 20 to 300 agents are then within 0.2% of their earlier times.

## Timeouts that load does not cause

Each timeout shrank the window to half of the successes during that call. At a mean latency of half the timeout, that is the window itself, so
noise lowered it step by step to 2, and the timeouts forbade any increase. `slowCallMonitor` now compares periods of one timeout: equal
latency at different concurrency is the unloaded latency. Share of the attainable goodput from minute 20 to 40, over 6 seeds, with 400 slots and a
timeout of 60 s, in the dispatcher's test fixture:

| Latency | Unlimited, before | After | FIFO of 100, before | After |
| --- | --- | --- | --- | --- |
| Lognormal, mean 30 s; 3% time out | 0 to 1% | 100% | 1 to 2% | 86 to 93% |
| Lognormal, mean 40 s; 4% | 0 to 1% | 100% | 1 to 3% | 59 to 85% |
| Exponential, mean 30 s; 14% | 2 to 6% | 81 to 100% | 3 to 38% | 86 to 98% |
| Uniform from 5 to 55 s | 9 to 100% | 100% | 35 to 85% | 81 to 93% |

The price is on finite servers, where each test for more capacity causes timeouts: 0.04 to 0.12 a success in the last row instead of 0 to 0.07,
and up to 0.32 in the second.

- Averaging Little's law with the latency of ended calls was meant to cancel their biases. But on an unloaded endpoint only the first has a large one,
  so each increase looked like load.
- A shared server that finishes abandoned calls stays slow after a decrease, which looked like equal latency: 4 of 24 runs paused. Requiring goodput
  to follow the concurrency left 1 of 48. Comparing the minimum latencies too made all 48 equal to the runs without the monitor.

## Quotas

A quota for each interval looks like an outage, after which the throttle restored its rate and soon raised it without bound. Two intervals
with the same count now give the rate, and the cycle becomes 8 intervals long. Rejections a call without `Retry-After`, with 200 slots:

| Quota | Before, first 30 minutes | After | After, next 30 minutes |
| --- | --- | --- | --- |
| 600 calls a minute | 1.5 | 0.008 | 0.000 |
| 200 in 10 s | 1.3 | 0.002 | 0.001 |
| 20 in 10 s | 3.1 | 0.020 | 0.007 |
| 20 a second | 0.17 | 0.009 | 0.007 |
| 60 a minute | 11.5 | 0.082 | 0.002 |
| 20 a minute | 55 | 0.21 | 0.007 |
| The tokens of 600 calls a minute | 1.6 | 0.010 | 0.002 |
| The tokens of 20 calls a second | 0.29 | 0.15 | 0.16 |

Each row uses at least 98% of its quota. Small quotas still pay for the polls of the first intervals, and the last row is not recognized.
An outage at the very start matched its predecessor with 0 calls and set the rate to 0, so a quota has at least 5.

**Token buckets.** After the first rejection and its pause, slow start began at 16 calls/s while the full bucket overflowed. It now begins at the
calls in flight divided by 1 s plus the pause. On a run of 107 s, four seeds rose from 90.6 to 91.7% to 92.0 to 93.3%. Real processes gave 93.3%
in one run on a loaded machine, after 91.4%.

A bucket of 3 mean calls with `Retry-After` is no fault of the throttle. One large call overdraws it, and the next is rejected. A search over all
constant rates gave at best 62%, 74%, 64% and 79% for 100, 30, 30 and 10 calls/s with pauses of 1, 1, 2 and 2 s. The throttle gets 68% on a case like the last.

**Whose `Retry-After`?** Runs on one URL use the same workers' credentials, so they share the provider's limit, and calls during the pause would only
be rejected. But providers limit each model separately, so the model name is now part of an endpoint's identity.

## The first window

A service that answers only full batches never got one. It looks like a slow server until it answers, so the window doubles only after half the
timeout without a response, when a slow server would lose its first calls anyway. Chat servers are exempt, because a large model on a CPU can take that long.

No first window meets both targets. Seconds lost on the unlimited stub, and share and percent repeated on finite servers:

| First window | 1,000 slots | 4,000 | 20,000 | FIFO, 32 | Shared, 32 | FIFO, 4 of 6 s | Shared, 4 of 2.4 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 (kept) | 0.63 | 0.78 | 1.06 | 100%, 0 | 99%, 0 | 98%, 0.2 | 97%, 0.8 |
| 128 | 0.38 | 0.66 | 0.86 | 99%, 0 | 99%, 0.4 | 81%, 6.5 | 95%, 4.4 |
| 512 | 0.25 | 0.39 | 0.70 | 99%, 0 | 97%, 2.2 | 77%, 21 | 80%, 22 |
| All slots | 0 | 0 | 0 | 70%, 26 | 78%, 28 | 77%, 21 | 80%, 22 |

At time scale 0.1 the loss is 0.17 to 0.31 s. Counting fast responses by their latency instead of its square halves that, but repeats 2.0% of
calls on a shared server with 90% idle steps, so it was dropped. If a run begins with whole steps of instant responses, the window is wide
open when the model calls begin, and 13% of a short run's calls were repeated. That remains.

## A lost path on separate machines

Three of four workers lost all their packets to the model in turn, for 25, 25 and 65 s, in a run of 100 agents at time scale 1. The run took
198.0 s instead of 170.6 s, or 9.1 s more for each fault, and repeated 39 of 6,000 calls. `min_step` stood still for at most 14.1 s, which
includes the repeated call; without faults the longest wait was 8.1 s. Each figure is from one run.

## The cost on a short run

`town.yaml` for 12 steps on 4,000 slots at time scale 1, with the plain stub, each run on its own 8-core machine. Wall times in s:

| Seed | de8214a | Default | `lowest_step` |
| --- | --- | --- | --- |
| 42 | 71.5 | 75.1 | 73.8 |
| 43 | 75.4 | 75.7 | 75.8 |
| 44 | 75.0 | 75.7 | 75.6 |
| 45 | 75.5 | 78.8 | 77.7 |
| 46 | 76.1 | 76.6 | 76.6 |

The guess that the start costs at most about a second was wrong for two of the five. The planner predicts each time within 0.3%, so the
cause is the order of calls and not overhead. Two thirds of the loss remain without the cache measurement. The likely cause is that the ramp moves
a step of the critical path into a later wave of calls; that was not traced.

## Repeated calls in one run of seven

At e595c66, one run of `examples/backend/share.yaml` canceled and repeated 35 of 10,000 calls, and reached 96.5% of the attainable rate. It
shared 8 cores with nine other clusters that started at the same time. Six more runs on 32 shared cores repeated none, and reached 98.8% to 99.0%.
The cause was not traced.

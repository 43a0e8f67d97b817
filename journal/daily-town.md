# The daily town

## Problem

A town written as a user would write it slept, walked, talked and remembered. In it 89% of steps needed no model and 65% changed
nothing, and its memory reached 200 KB. The [stub town](stub-town.md) calls at every step and has 300 B records, so it could not
show what idle steps and deltas gain. A new workload also invites shaping it until a target is met. So `daily` was fixed before any
scheduler, simulated or real, had run on it, and a test pins its call count.

## Design

| Choice | Reason |
| --- | --- |
| A timetable of 7 rows, and no state beside the position | A call moves one step and declares the rest of its row idle. A woken agent computes the same plan again. |
| Agents react to the neighbor count and to whether a neighbor just spoke, but not to the text | Wakes need neighbors anyway. With only these two inputs, a trace needs a grid for each step and no request. |
| A day of 288 steps | One day fits in a short benchmark. |
| Venues on a jittered grid | The festival's venue is the nearest of 8 in the whole town. At 2 m a step an agent covers only 384 m a day, and walks would grow with the town. |
| Attendees live within 182 m of their spot in the plaza | They must arrive between getting up and 17:00. This makes a permanently dense center, which the festival lacks. |
| A reply probability of 1.2 / neighbors, at most 0.8 | Conversations are a branching process: a few turns in a small group, with every bystander woken at each. Addressing a neighbor by id would have required parsing all neighbors. |
| Memory is filled up to 40 B times the step | Agents make 180 to 1,468 calls (median 439). With entries of one size, the busiest would end at almost three times the mean. |
| Half of the log-latency variance is fixed for 48 steps | Slow agents stay slow, and a single call has the festival's distribution. |
| No night shift | A few calls at each night step would cost lockstep a whole latency and outstep little. Without them the night is free for both. |

Only the call share was calibrated, with one constant: the hour at which the walk to the evening's venue becomes attentive.

| Attentive from hour | 12 | 11 | 10 |
| --- | --- | --- | --- |
| Steps that call, first 3 days | 7.6% | 9.0% | **10.6%** |

Over 5,000 steps, 2.9% of steps are calls after a period has run out, 7.5% are wakes, 24.1% are idle under `change` and 65.6% under
`never`. Idle walks are 23.7%, so 65.9% change nothing; the agreement with the user's town was not tuned. Half of the `never` steps
are commutes and concentrated work. A town whose agents always listen has more calls and more dependencies than this one.

The stub finds the end of the memory list with one byte search, and appends in place in the request buffer. A response to a 200 KB
request takes 30 µs and allocates 650 B, including the hash of every byte and two copies (`BenchmarkRoutineResponse`, loaded machine).

## What separates it from the bound

All times are virtual seconds at time scale 1 on 1,000 slots. The oracle knows every future position, so a step waits only for its
true neighbors; it keeps the skew limit and starts the lowest step first. The rule is the real scoreboard and dispatcher.

    go test ./internal/analysis/planner -run '^$' -bench DailyLosses -benchtime 1x -daily-set 'steps=1728 seed=42'

| Agents | Steps | Seed | Latency / slots | Critical path | Oracle, unlimited slots | Oracle | Rule | Rule / oracle | Shared lockstep | Pinned lockstep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 288 | 42 | 598 | 959 | 961 | 976 | 1,038 | +6.4% | 2,154 (2.07x) | 3,166 (3.05x) |
| 20,000 | 1,728 | 42 | 3,609 | 4,872 | 4,896 | 4,926 | 5,279 | +7.2% | 12,380 (2.35x) | 18,334 (3.47x) |
| 20,000 | 864 | 1 | 1,824 | 2,461 | 2,508 | 2,532 | 2,685 | +6.0% | 6,202 (2.31x) | 9,270 (3.45x) |
| 2,000 | 288 | 42 | 54 | 574 | 581 | 581 | 644 | +10.7% | 1,468 (2.28x) | 1,527 (2.37x) |
| 2,000 | 5,000 | 42 | 917 | 7,277 | 7,592 | 7,593 | 8,519 | +12.2% | 24,278 (2.85x) | 25,202 (2.96x) |
| 2,000 | 5,000 | 1 | 905 | 6,718 | 7,003 | 7,004 | 7,857 | +12.2% | 24,143 (3.07x) | 25,083 (3.19x) |
| 2,000 | 5,000 | 2 | 942 | 7,788 | 7,986 | 7,986 | 8,832 | +10.6% | 24,345 (2.76x) | 25,323 (2.87x) |

**Agents that could have become neighbors but did not cost 6 to 7% at 20,000 agents and 11 to 12% at 2,000.** The other causes are smaller:

| Cause | How it was isolated | Cost |
| --- | --- | --- |
| The skew limit of 64 | The oracle with unlimited slots against the critical path | 0.1 to 1.9% at 20,000 agents; 1.0 to 4.3% at 2,000 |
| Slots and dispatch order together | The rule with a slot for every agent: 1,019, 5,253 and 2,664 s in the first three rows | 0.5 to 1.9% at 20,000; none at 2,000 |
| Admission control | 100 endpoints, whose initial windows hold every slot: 1,038 s again | Under 0.1% |
| 4 ms from a response to the next request, and 12 ms to save | The same simulation with these delays, first day | 0.4% |

Two guesses were wrong. With 2,100 calls a step on 1,000 slots, the slots looked like the limit, and so the dispatch order like the
lever. But the critical path is 1.35 to 1.6 times as long as latency / slots, and no order can gain what unlimited slots do not. The
order was left alone. And a night of 96 steps exceeds the skew limit, which looked expensive; but fast agents gain nothing by starting the next day sooner
unless they are on that day's critical path.

A real local cluster ran the 2,000-agent day at time scale 0.1 in 66.12 s, which is 2.6% above the rule without overhead and 2.22x shared
lockstep, with every record checked (one run, 32 loaded cores, data in memory).

The first day is the hardest, because it has a festival. A tenth of the full run is 1.7 days, so its tenths differ in their calls
even before memory grows. With 1,000,000 agents the dense center matters less: a 20,000-agent town with a plaza of the same proportion calls at 9.6% of steps.

## Predicting through idle steps

This was not built, because the loss is below the 15% at which it was to be tried. There is also a reason to expect little from it
alone. If a laggard could still wake an idle agent, then that agent could speak or move and wake the next, so every step that the rule
holds back is one whose input is really unknown. A predicted idle step is free, but a call that reads it is an ordinary prediction
and may be wasted. The table's "Rule / oracle" is what such calls could gain by assuming only that non-neighbors stay away.

The existing techniques, for 2,000 agents and 864 steps, where the run takes 1,432 s and the critical path is 1,218 s:

| Technique, budget 0.1 | Wall time | Extra calls |
| --- | --- | --- |
| Prediction, which skips agents in an idle period | 1,372 s (-4%) | 1.3% |
| Hedging, if a new attempt redraws half of the variance | 999 s (-30%) | 9.8% |

So the larger lever is the critical path itself, which only hedging shortens much.

## Baselines

Lockstep gets the same idle steps for free, and a step without any call takes it no time. The cache baselines had closed forms that
assume a call by every agent at every step. With idle steps, a cache smaller than the town can hit in lockstep too, so those forms would
have weakened the baseline. An LRU cache is simulated instead.

A trace stores one more byte for each step: call, wake, idle under `change`, or idle under `never`. The planner rebuilds each period from
these bytes and leaves the wake test to the real scoreboard. Its call count equals the generator's, which uses the reference's wake test:
601,932 in the first day.

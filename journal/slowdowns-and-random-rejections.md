# Slowdowns, random rejections and outages

## The problem

Admission control had four faults that a night without an operator would meet. Each was traced in virtual time by printing the controller's
state at intervals, and none had the cause that had been guessed.

| Symptom | Cause |
| --- | --- |
| After a server fell from 128 slots to 2, about 220 of 500 paid calls were saved. | The calls that it already had timed out in its queue, and were executed anyway. |
| After a tenfold slowdown, a run had 74% to 87% of the possible rate for 100 s. | The latency without a queue was still the old one, and a probe for a cache canceled the test that would have corrected it. The window fell to 4 calls on 32 slots. |
| An outage of 429s got about 1,000 calls, and in 3 of 48 cases the rate stayed at 0.7 calls/s afterwards. | Workers report in batches, so unreported failures looked like accepted calls, and the outage like random failures. The test of that hypothesis then lowered the rate to the mean over the outage, and needed over 100 successes to end. |
| With 90% of calls rejected at random, the rate was 0 for 15 to 40 s in 7 of 8 cases. | The experiment for such failures needed seven successes, and polls gave one in 10 s. |

## Calls in a queue

No controller can avoid the first loss, because all slots fill within one latency of the slowdown. The options:

| Option | Result |
| --- | --- |
| A smaller window | Rejected on paper. The calls of 10 s are 50 on the slow server, and 128 are needed on the fast one. |
| Each worker restarts a timeout when it gets an older call's response | Rejected on paper. A worker with one slot has no other call. |
| **The coordinator restarts it while the endpoint answers slow calls that began no later** | 488 to 498 of 500 are saved. |

The first version took any newer response as proof that a call had been overtaken. One fast step between the slow ones then ended all
restarts, and 219 of 500 were saved. Only responses that took an eighth of the timeout count now. It also restarted calls from a quarter of the
timeout on, which on a slow server without a queue was 3% of all calls, so it now waits for half.

On an overloaded machine, the same server once had 52 of 492 calls saved. The presumed cause is a fast step that was delayed beyond that eighth: in virtual time, three such
responses made 241 calls time out. Only the latest six slow responses count now. Their mean restarted 280 calls of a server without a queue, where 16 are allowed.

A probe for a cache has no queue, so if all its calls are four times as slow as before, they now set the window's base. That gave 87% to 98% of the rate
with a queue, and 97% or more with shared capacity.

## Random rejections

A success between two failures is rare under any limit once the throttle has converged, and usual under random failures. It now starts the
experiment at once. What failed on the way, with the failures that load caused on 400 backends of the sweep:

| Version | Result |
| --- | --- |
| Any three isolated successes start it, and each running call counts as accepted | 87 backends above 0.05 failures a call instead of 59. The first burst at a true limit has such successes, and each experiment cost 350 to 1,000 rejections, since most running calls were about to fail. |
| The experiment passes if the failures for each success stay alike, whatever the goodput | A limit of 1 call with 9 agents passed it, because their backoffs bounded the failures, and failed 2.3 calls for each success indefinitely. |
| It may start beside up to four running calls | A limit of 3 calls started it twice at each of 31 endpoints. |
| It may start at a success, which has no `Retry-After` | 190 steps waited for 10 s each, and one backend fell from 86% to 26%. |
| No initial drop of the level when the best one is far higher | More false hypotheses under temporary limits, so it was reverted. |

Two other parts defeated a correct controller. The route's breaker opened after 1.1 s without a success and allowed one call a second, so it now
applies the test for chance to rejections too, and yields to the experiment. And ten rejections in a row suspended a worker for up to a minute.

Of 24 onsets at 90% with calls of 0.1 s, 21 now never stop, and three stop for about 8 s. The rate is then that which the steps' backoffs allow.

## Ramps

A server with 16 slots and calls of 60 ms got all 256 slots within 0.3 s, because one call that had hardly waited multiplied the window by 9.
Fast calls now at most double it in each latency, and eight that have waited end the growth: the peak is 83. In exchange, each fast
response adds more, so calls of 20 ms fill 1,000 slots within 2 s. By calculation they took 7 s.

**Wrong guess:** that a smaller window would bring small shared caches to the rate of the best fixed limit. With a limit of 3 from the first
call, one such backend has 87% hits. With the same limit from its sixth round it has 70%, because the order keeps the shallow blocks of the start.

## The sweep

Both columns cover the 1,000 backends from seed 3,000,000, against the same fixed limits. The second precedes the fixes below.

| Backends that miss a target | The previous release | This one |
| --- | --- | --- |
| Below 85% of the rate | 65 | 53 |
| Slow recovery, of 412 | 75 | 55 |
| Over 0.05 failures a call | 150 | 134 |
| Any repeated call | 14 | 6 |
| Below 95% beside a broken run, of 129 | 6 | 8 |

The worst case rose from 1.4 to 3.4 failures a call, and the slowest recovery from 36 to 51 units. A limit can pass the first interval of the experiment for
random rejections, so it now ends when the failures for each success grow. And calls that span an outage no longer count toward the mean latency. Those two
backends then had 0.19 failures a call and no delay. These seeds were traced for that, so they are no longer independent.

The misses were then 48, 55, 140, 10 and 6, but two backends had 65 and 220 failures a call, and one did not finish. The first slow call after instant responses
had counted as spanning an outage, so the mean latency was 0 and the best rate infinite or NaN. With that fixed, all three have under 0.1, and the second backend
above recovers in 33 units. The sweep was not repeated.

Seed 3,000,266 had 55% of its rate beside a broken run. It has 222% on a later commit, and 239% in the previous release, so its rate alone is the outlier.

**Open:** seed 3,000,885 has 37% of the rate while 62% of its calls fail at random, where the previous release had 95%. The experiment hands over to the
throttle below 60%, which a sample of about 50 calls shows by chance. A margin of three standard errors gave 61%. On the 42 backends with 35% or more random failures,
it lowered the mean share from 1.004 to 1.002 and raised the failures for each call from 0.029 to 0.033, so it was rejected. The previous release has 1.013 and 0.024 on those.

## A thousand runs at one URL

On a cluster, 1,000 runs fell from 20,000 to 5,000 calls/s on a stub without any limit. Each run tests for a prefix cache, so a few find one by chance. One call
of such a run started the endpoint's limit for caches, whose first probe allows 23% of the running calls. In virtual time, 1,000 runs of 40 agents fell
from 17,600 to 4,092 calls in their 35th second, and again 4 s later. A busy endpoint now needs that evidence in over an eighth of its calls,
and the same simulation stays unlimited for its 45 s. Up to 256 running calls, one call still suffices.

## The sweep against the release 14321e1b

Each cell has the median, the worst 10%, the worst 1% and the worst of seeds 3000000 to 3000999. The release finished only 996 of them.

| Figure | 4557187d | 14321e1b |
| --- | --- | --- |
| Share of the best fixed limits' rate, % | 99.4, 90.5, 59.7, 34.7 | 99.4, 89.4, 54.5, 21.5 |
| Failures for each call | 0.003, 0.060, 0.30, 1.25 | 0.003, 0.066, 0.46, 1.37 |
| Repeated calls | 0, 0, 0, **0.068** | 0, 0, 0.0004, 0.035 |
| Recovery | 0.1, 1.7, 30, 32.7 | 0.1, 2.35, 30.05, 36 |
| Isolation, % | 100, 98, 76, 67 | 100, 97, 76, 67 |

The bold cell is seed 3000417, which has not been traced.

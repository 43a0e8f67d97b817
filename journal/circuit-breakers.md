# Circuit breakers and skipped steps

## The problem

Three things stopped a run that nobody watched. A gateway's 401, 404 or 424 paused it within 5 s. An outage of immediate 502s got a call
for every free slot and backoff, which spent the budget. And one step that always failed paused the whole town, also after `resume`.

The rules of [failure-attribution](failure-attribution.md) tried to prove the cause of each failure before acting, separately for each
status. Seven expected-to-fail tests showed an outage, a worker or a URL that was taken for a step.

## The design

[The internals page](../docs/internals/failures.md) has the rules. Reactions that a success undoes use one breaker type and need no proof.
The proof for a skip or a pause is one rule for every status.

| Case, in virtual time | Result |
| --- | --- |
| 20 s of immediate 401, 429, 502 or refused connections, where 5,178 calls are usual | 12, 23, 12 and 11 calls |
| Eight kinds of outage, for 3 minutes, with and without a failover | No pause or skip; over 90% of the rate from 8 s after the end |
| One or three backends of four, one or three workers of four, one URL, one path, or periodic outages; 192 cases | No healthy step is skipped |
| The seven tests above | They pass. |

## Options

**When a route opens.** Three failures in a row is wrong for a burst. If a crowd starts 1,000 calls and a quarter fails at once, 250 failures
precede the first success. Waiting until no later call is pending, as the old rule for `Retry-After` did, never ends while failed calls are
replaced. So the series must be dense in the order of starts, and longer than the recent share of failures explains. Both alternatives
were rejected on paper.

**When it closes.** Waiting for the probe's response would cost one latency, up to minutes, after each false opening. A probe that has
outlasted the failures closes it instead.

**Whose witness.** A success at the same endpoint is not enough. A worker with a wrong proxy always has a free slot, so it gets every retry
of a step while the others succeed. The witness must have used the same worker.

**Where a replay comes from.** After a restart, all agents may already wait for the failing step, and no process has an earlier request.
That is the usual case after a user raises the limit. Rebuilding the request from records costs a scan of all agents, so it is only
the fallback. Keeping it on workers does not survive `outstep run`. Sending another agent's next step without its neighbors would be a request
that lockstep never makes. The ledger keeps references instead, at 4 numbers for each neighbor.

## What failed

- A step waited for its witness at a fixed interval. Under a fault of 400 ms in every 700 ms, each replay then fell between two faults and
  each attempt within one, and healthy steps were skipped in 2 of 192 cases. The interval is now random.
- p^n presumes independent attempts. A model tester put a round-robin balancer with one broken backend of two behind the URL. Replays and
  attempts alternated, so a healthy step was skipped after 6 s. Bursts of consecutive attempts pass the broken backends, for 3 more calls
  in a stalled crowd. A fair coin between replay and attempt would hold against any pattern, but needs about 80 calls.
- A fork that reused all other steps had no success and no input to replay, so it paused at the step that its origin had skipped. A reused
  step can now be replayed, and a run that has never been served tries one replay before it pauses.
- A restored run, or one that an earlier release had paused, had no input to replay. A backup now keeps it, and otherwise it is rebuilt from
  the first step, where every state is saved and the inbox begins. One agent's neighbors need only a linear scan, not the lockstep machinery.
- Admission control saw the attempts of a proof as background failures. With 44 to 59 adjacent failing steps on 64 slots, the first minute had a median
  of 2,720 calls of 3,840, and has 3,180 without them. Two of those 16 cases stay at 1,050, for an unknown reason.
- A step whose newest witness had run on a lost worker never asked for another, and stalled its run. A simulation seed found it.
- Each failed replay delayed the next by 2.5 s. With 12% of calls failing at random, one simulation seed of 300 missed its deadline. The delay now grows from 0.1 s.
- With a model template, calls of one model were witnesses for another, and its outage of 40 s skipped 30 healthy steps. Reports now have a digest of
  the name. If the replays request another model, the failing agent's first step is replayed. If that does too, or the run has births, the step counts as an outage.
- Cached replays lowered the mean latency that they were compared with. They no longer count, and the ledger has the expected latency.
- The end of an outage reset all own failures. With half of the agents failing, false outages recurred, and the run made 65,680 calls
  in 10 minutes without a pause. An outage can cause only one own failure, so it now takes back one.
- Steps without a witness retried after their backoff. 1,000 failing steps then made up to 126 attempts each. They now wait for one.
- A retry counted as its step's fault once any later call had succeeded. Retries go first, so under a quota they hid all rejections from
  admission control: one backend of the sweep went from 0.07 to 5.7 rejections a call. Only five steps may be explained between two successes.
- A replay that looked cached stopped replays for 70 s. The simulation's prefix cache, which is 100 times as fast, then stalled runs.
  The delay now doubles from 50 ms, and the test is dropped for a step whose body the service has answered.
- With several URLs, a step left its `Retry-After` after 1 s. On 400 backends, misses of the share fell from 28 to 15, but those of the failures rose
  from 56 to 62. It now leaves only for an endpoint that is not throttled.

## Slow workers

Under `worker://NAME`, one endpoint is another server on each worker, so comparing endpoints finds nothing. With one of eight workers ten
times slower, a crowd of 200 saved 1,211 steps in four virtual minutes instead of 6,979, and a chain of 400 agents 9,029 instead of 40,399. Each worker now has a mean
of the logarithm of its latency over its route's, and from a ratio of 3 gets only the calls that no other can take. Both then keep over 80% of the rate.

The first probes joined the end of the rotation and were never sent, because agents that stay on their workers do not move it.

## Costs

A step that fails in a stalled crowd takes about 20 attempts and 12 replays. The pause for invalid responses presumes no unobserved failure,
and takes about 10 and 5, where it took 5 attempts. If half of 2,000 agents
get invalid responses at one step, the pause takes up to 41 attempts at each instead of 5. Without a skip left, p is capped at 0.3 for
invalid responses, which bounds that.

A gateway that caches by body, or refuses replays, leaves a step with errors or rejections without a witness. The old rule paused such a
run in some cases, and in others paused it for an outage.

## The sweep of random backends

The aim was no worse figure in any row, and it was missed. These are the misses on 400 backends, before the rules for bursts and slow workers:

| Figure | Before | After |
| --- | --- | --- |
| Share of the best rate | 28 | 22 |
| Recovery | 42 | 32, but the worst 1% went from 18 to 29 times the target |
| Failures from load | 56 | 59, with a lower mean (0.030 against 0.037) |
| Repeated calls | 5 | 4 |
| Isolation | 0 | 1 |

In two traced cases the capacity controller had fallen into a bad state. With seed 1000129 it held 6 calls a second for 50 s under 29% of
random rejections, and with seed 1000051 it paced a concurrency limit as a rate.

## Size

The aim was two thirds of the code, and it was missed. The files of attribution, retries, replays, hangs and endpoint health in `dispatch` and `routing` had
2,960 lines, and had about 2,900 with skipping and the saved replay, before about 200 for slow workers and later fixes. `refusals.go`, `ban.go`, `firstattempts.go` and `routefailures.go` are gone.
About 1,000 lines for hung calls, slow endpoints, worker pools and isolation were not redesigned.

We then guessed that the breakers had made some of that inference redundant, and disabled 23 rules one at a time. The tests of `dispatch` fail without 21 of them:

| Rules | Failing tests, for each rule |
| --- | --- |
| Isolation of a run; its confirmation by the rate; hiding a run's failures from the controller | 2; 1; 2 |
| Repeats for a stalled endpoint; for a stalled worker; their trial; other runs' calls on that worker; the shifted rotation; preemption | 2; 3; 1; 1; 3; 4 |
| Unresponsive endpoints; the warm-up of a new one; the exemption of a loopback one | 3; 1; 2 |
| Suspension of a worker that fails alone; at all endpoints; after a lost path; its early end | 3; 1; 1; 2 |
| Untried URLs; probes with new steps; the bound on explained failures; a shared `Retry-After`; a quota's long one | 2; 4; 2; 3; 2 |

Three of the counts include an expected failure that then passes. The other two rules, `HasAnsweredRoute` and `AcceptsNoCall`, have about 20 lines, and stayed because only
that package was tested. So the 3,120 lines cannot reach 2,000 by deletion. A breaker reacts to failures, and hangs, slowness and a limit on one key show none in time.
Less code needs fewer promises about those, or a new design for them.

## Replays that prove nothing

A step whose replays a gateway cached or refused was retried forever. Its test had never shown that, since its second fault replaced the first.

| Option | Result |
| --- | --- |
| Pause after three times `retry_timeout` | Rejected: an outage of two hours behind a cache looks the same, and must not pause. |
| Whitespace in the body | Rejected on paper: gateways compare the parsed request. |
| **A new `seed` after the first such replay** | No cache knows the body. |
| **After five such replays, the own failures from before decide** | It covers a step that other agents had overtaken. |

A step with a `Retry-After` had never asked for a replay at all.

## Adjacent steps that fail

Ten adjacent steps with a `Retry-After` of a minute left a run of 1 call/s 20 successes in five minutes, because each probe was the next of them.
Probes now take agents from all over the run, which gives 255.

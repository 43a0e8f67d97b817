# Attributing failures

[Circuit breakers](circuit-breakers.md) have replaced the rules for steps, paths, runs and endpoints below.

## The problem

Every reaction to a failure reached further than its evidence. Failures were counted for each worker, so one run's wrong URL suspended
all workers for all runs. One `Retry-After` stopped the whole endpoint. Eight slow agents on one worker looked like a hung worker.
`dispatch/attribution_test.go` reproduced each of these in virtual time before any change:

| Case | Before | The test now requires |
| --- | --- | --- |
| A run on 40 slots beside one whose backend refuses connections | 84% of its rate | Over 95% |
| The same, if the backend drops packets | 18% | Over 95% |
| The same, if it hangs | 75 to 86% | Over 95% |
| The same, if it answers 500 after a second | 47 to 60% | Over 95% |
| 19 agents beside one that gets `Retry-After: 2` or `86400`, calls in 50 s | 57 and 31 | Over 902 of 950 |
| Every fourth of 32 agents takes 18 s, canceled calls | 8, or 10 with four URLs | 0 |
| The 8 agents of one worker become that slow at step 5 | 8 | At most 1 |

## Three causes

A failure belongs to a step, a path (one worker and one endpoint) or an endpoint. `dispatch/attribution.go` has the table.

**Steps.** Only first attempts are independent evidence about an endpoint. From its third failure, a step is the cause if first attempts
that began no earlier have succeeded. Such a failure reaches neither the path nor the admission controller. Two simpler rules fail on paper:

- "Another call has succeeded since." When an outage begins, rejections are immediate, and the calls in flight succeed after them. So calls
  are compared in the order of their starts.
- Counting successful retries as evidence. Under a rate limit one retry succeeds, and the rejections of all the others would be hidden.

A step that alone is rejected pauses its run after `model.retry_timeout`, counted from the run's last success, and at least 70 s.
If its first attempt was the run's only call, as after a failover, there is no evidence, and it is retried without limit. At first,
any success that arrived later counted, so an outage that began with the last two calls of a step paused the run. That now requires an
outage that begins between calls that were started together.

**Paths.** A pool of workers for each endpoint would make each freed slot cost one operation for each endpoint. So the endpoints share
a pool, and one gets its own only while it has a failing path. A worker that fails at two endpoints of a run in a row is treated as
failing at all of them. Otherwise a worker without a network would delay steps once for each of 64 URLs.

**Endpoints.** `Retry-After` applies to all steps from the third consecutive rejection, and for at most a minute.
The first success after an outage ends the backoffs of all steps and paths. A connected town otherwise waited up to 5 s for its last step.

Wrong guess: that the controller needs no `Retry-After` from isolated rejections. Under a limit of 40 calls/s it then caused 0.26
rejections a call instead of under 0.05. It now gets the header's value too, as information.

Attribution alone does not protect a run from a neighbor that hangs, because fair sharing gives that one half of the slots for a whole
timeout. A lower priority would not suffice either: a connected town frees all slots at the end of each step. So a run without a working
endpoint gets 1/64 of the slots, or those that no other run can use. A run that joins a busy cluster pays one latency for this,
unless all its agents fit in its equal share. Without that exception, a run of 20 agents with very slow calls got one slot of 80.

This does not cover the first `model.timeout` of a hang that begins in mid-run. By the time that the hang is evident, its calls hold the
slots that a connected neighbor freed at the end of a step. On 40 slots, such a neighbor made 58 calls in 50 s instead of 310, or 88 instead
of 855; one with isolated agents lost nothing. Two remedies were rejected without being built. Never lending those slots would cost a healthy
run a calculated 11 to 13% in these cases, permanently. Canceling the calls would pay twice whenever a model merely becomes slower.

## A fourth cause: the run

A service may reject every call of one run, whose key is over its quota, and serve another run at the same URL. The rejected run holds
no slot, so it got every poll, and the controller saw an outage. These are virtual-time figures on 40 slots with calls of 1 s:

| Case | Before | After |
| --- | --- | --- |
| The served run's share of its rate alone, over two minutes, with `Retry-After` of none, 1 s, 20 s or an hour | 2 to 3% | 98.8 to 100.4% |
| The same, if both runs were served until then; this includes the transition | 2 to 4% | 95.4 to 97.6% |
| A run that joins a rejected one, calls in a minute | 9 | Over 2,280 of 2,400 |
| All of 2 or 8 runs get `Retry-After: 20`, rejections in 200 s | 10 | 10 |

From a run's third consecutive rejection, it is presumed to be the cause if another run has calls for that endpoint and has had fewer.
Its rejections are then hidden from the controller, as those of a step are. It waits for `Retry-After` and a backoff, and makes one call
at a time. If the endpoint is the cause, the other runs are soon rejected too, and the presumption ends. The controller is unchanged.

Wrong guess: that such a rejection can always be hidden. During a real outage, one run reached its third rejection before the other.
The controller took that poll for accepted and admitted 40 calls, so the last row was 50 and 54. It now sees every rejection while the
endpoint itself is rejecting.

Wrong guess: that counts for the whole run suffice with several URLs. A run that only one of two endpoints rejected was stopped at both, and
five neighbors saved 592 steps in 200 s instead of 732. A run that another endpoint served also counted as evidence that this one works.
Rejections are now also counted by endpoint. Each endpoint of the run must have rejected it or be failing, which restores 732. One loss
remains. If an endpoint is down with `Retry-After: 20`, and a run that has only this URL backs off, the polls go to a run that has a second
URL and delay its steps. That run made 79 to 92% of its earlier calls in three cases. The sweep below predates this change.

Three options were rejected without being built:

- Requiring proof, as for a step: a later call of another run has succeeded. That takes one latency, in which the controller has already cut and paused.
- An endpoint for each run. Runs would no longer share a window, and `calls_per_endpoint` would not count them all.
- A second controller for each run and endpoint. It would also learn a limit on one key, but each call would need two admissions.

Seeds 0 to 175 of the sweep show the cost under limits that really are shared. All 100 with one run have identical scores. For the 76 with several,
the mean share is 100.7% before and 100.8% after, and failures rose from 0.0219 to 0.0235 a call. Misses of the share and of the failures
stayed at 7 and 12, and those of recovery fell from 15 to 12. The largest losses that were inspected are one phase of seed 95, a limit with
`Retry-After: 60`, from 101% to 67%, and the failures of seed 9, from 0.48 to 0.58.

A run that is rejected only in part, or gets errors, still slows its neighbor, which makes 40 calls/s alone:

| The other run | Before | After | With `max_calls_per_second: 1.5` on that run |
| --- | --- | --- | --- |
| Has a quota of 100 calls a minute | 2.6 | 35.1 | 38.6 |
| Has a limit of 2 calls/s | 1.5 | 6.5 | 38.6 |
| Gets 500 for every call | 1.25 | 1.25 | 40.0 |

Each success of the limited run lets two more rejections reach the controller. Errors are left out because one call at a time would
delay the pause that repeated errors must cause.

These tests vary the latency. With an exactly constant one, a single run under a rate limit with `Retry-After: 1` reached only 15% of the limit
at a latency of 10 s, and 55% at 100 ms. That was not investigated.

## The bottleneck during a Retry-After

One step with `Retry-After: 3600` stopped its run for an hour, and the status said `dependencies`, since the endpoint had served new steps.
It now says `backend` once no step is ready, more steps are delayed than running, and one of them waits for a `Retry-After`.

## Slow agents or a hung worker

Rotation put every fourth agent on the same worker of four, and a full worker cannot be probed. In the first step, the two cases were
identical. So a call became evidence of a stall only if its agent had succeeded before, or after 60 s. A worker that hung from the start,
or from a failover, then cost 60 s instead of 8. No rule separates identical observations, so the placement had to change: the first calls
shift the rotation at irregular rounds. A worker that has never answered is evidence again after 8 s, and with 2 to 20 workers no call is
repeated if every Nth agent is slow. Each stall is confirmed by repeating one call: the others follow only if it overtakes them.

Wrong guess: that endpoints could use the same rule. With one of four hung from the start, throughput fell to 88% of the ideal, below
the test's 90%. An endpoint gets probes with other agents, so those count as evidence.

## Quota errors

Alibaba sends `insufficient_quota`, with OpenAI's sentence about billing, for a limit per minute. Matching its link would fix one provider.
Time separates the two for all: the run pauses after 70 s of such errors without a success. The attempts are not billed. A message that
names credit, a balance or OpenAI's site still pauses the run at once.

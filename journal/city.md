# The city, and the reference for remote effects

## Problem

Rooms, `follows`, messages, totals and travel needed an oracle that shares no logic with the scheduler, and a workload that uses all of them.
A new workload invites shaping it until a target is met. So `city.yaml`, `scale/follows.yaml` and `scale/million-messages.yaml` were
committed (6cdbae7) before any scheduler or planner had run on them. No constant was calibrated, and a test pins their first steps.

## The reference

The cluster reads an inbox through a cursor into an index. The reference keeps a queue for each recipient, from which each call removes up to
1,000 due messages. It sums all counters again at each step, and has its own travel bound and its own lookup of `params`. It was written
from the specification, without reading the scheduler's code. The two share the encoding of requests, which has tests with literal bytes.

- The verifier holds every undelivered message in memory.
- A check of a fork, or of a later range of steps, asks the cluster for the messages and totals before its first step. It trusts them as it
  trusts the first records. Reading from step 0 instead would make `--steps last` as slow as a whole check.
- That read gives no sender index. So if a backlog begins at such a message, only its step is compared; the next call's digest covers the rest.

## The town

| Choice | Reason |
| --- | --- |
| A walk ends with a call, which enters the room | An idle step cannot change a room. Entering on departure would save calls, but would hide walkers from each other. |
| A house is a block of 40 m, and each venue is a room. The plaza is none. | The festival stays as dense as in `daily`. |
| A commuter works anywhere, waits L - 2 idle steps, and rides if that is faster than walking | It is legal at any lookahead. So the calls differ with L, and each L has its own lockstep baseline. |
| The news counts as speech | Each publication wakes every attentive agent, and starts conversations. |
| An agent stays at home if the total of those who go out exceeds its threshold | A wrong total changes moves as well as text. |
| The news agent invites each arrival by a message | Absent agents get no other message, so they make no call until then. |
| Zipf ranks are drawn by rejection, with integers | They need no table, and are equal on every processor. |

The lower bound gained three dependencies: on followed agents, on the senders of an inbox, and on every state that the totals sum. The cluster
rule knows only distances and would be wrong here, so a plan omits it.

## What each lookahead costs

Virtual seconds for the first day on 1,000 slots, without overhead, at 9cbe4d8:

    outstep plan examples/city.yaml --slots 1000 --trials=false --call-overhead 0 --commit-delay 0 --set steps=288

| Lookahead | Calls | Lower bound | Rule | Shared lockstep | Ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 577,303 | 1,446 | 2,488 | 2,489 | 1.00 |
| 2 | 576,943 | 1,065 | 1,459 | 2,489 | 1.71 |
| 4 | 577,902 | 913 | 1,150 | 2,492 | 2.17 |
| 8 | 585,763 | 840 | 1,039 | 2,497 | 2.40 |
| 32 | 590,597 | 792 | 1,000 | 2,499 | 2.50 |

Over six days (`steps=1728`) the ratios are 1.00, 1.74, 2.27, 2.57 and 2.71. Lookahead 4 takes 6,160 s there, and its lower bound is 5,449 s.

On 8 modeled GPUs, with `--set 'model.stub.backend={endpoints: 8, gpu: {pool_tokens: 900000}}'` added, the baseline is the best of the tuned
lockstep loops:

| Lookahead | 1 | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| Rule | 5,627 | 5,331 | 4,936 | 4,149 | 3,276 |
| Best lockstep | 4,561 | 4,550 | 4,561 | 4,616 | 4,663 |
| Ratio | 0.81 | 0.85 | 0.92 | 1.11 | 1.42 |

**There outstep loses at a lookahead of 4 or less.** At 1 both have the same barrier, so the loss lies in admission, routing or order and not in
the readiness rule. [A later change](gpu-order.md#a-short-lookahead) removed most of it.

## The follows graph

`scale/follows.yaml` ran for 30 steps on one 8-core machine with 8 x 256 slots, alternating with the same town without `model.stub.city`. It saved
16,000, 32,100 and 19,700 steps a second, against 23,200, 22,300 and 21,300, and every record was checked. Nothing explains the second run, and a
machine that also runs the workers does not show the coordinator's limit, so these figures are not in the manual.

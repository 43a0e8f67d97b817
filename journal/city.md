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

## On a cluster

All runs here are of a2887ff, with `outstep bench --servers`, and every record equaled lockstep.

Three clusters ran the first day at time scale 1, each with three 2-core servers and a 4-core machine for 50 x 20 slots. Their hosts withheld at most
1.7% of the CPU time. The rule takes 1,149.8 s without overhead. The targets were 3% above that, and 5% more with kills.

| Faults | Wall time, s | Repeated calls | Earlier, with all processes on one 8-core machine |
| --- | --- | --- | --- |
| None | 1,153.8, 1,153.1 | 0 | 1,152 |
| 19 workers killed, one a minute, each restarted at once | 1,163.6 | 187 | 1,157 |

In each export, 254 agents declared a wait for a message, because they had left or not yet arrived. They then had 70,388 steps without a call, and 13
calls, each at the step at which an invitation became due. With a lookahead of 3 assumed, the script that counted them reported those 13 as unexpected.

## The highest rates

Each scenario alternated with its plain town: `scale/follows.yaml` without `model.stub.city`, or `scale/million.yaml`. Every server and every two workers
had an 8-core machine. The targets were 50% of the plain rate with follows, and 80% with messages. Rates are in thousand steps a second.

| Scenario | Steps | Stubs | Rate | Plain | Ratio of each pair | Workers' CPU use |
| --- | --- | --- | --- | --- | --- | --- |
| `follows` | 100 | On all machines | 74.3, 71.2 | 95.6, 92.1 | 0.78, 0.77 | |
| `follows` | 50 | Local | 88.4, 85.3 | 122.7, 116.0, 119.7 | 0.72, 0.74 | 88% to 95% |
| `million-messages` | 15 | On all machines | 132 | 133 | 0.99 | 70% to 80% |
| `million-messages` | 15 | Local | 257, 273 | 252, 289 | 1.02, 0.94 | 78% to 90% |

- **The first setup measured the network.** Without `model.urls`, `bench` gives every worker all of `--stubs`, so most calls crossed machines. That halved
  the plain rate of a million agents, and hid any cost of messages. With `--set 'model.urls=[...]'` and loopback addresses, a worker calls its own machine's.
  The two runs of a million agents in that setup also repeated 15 and 63 calls without a fault. No log has a reason. The other runs repeated none.
- **The workers still limit the rates**, so the ratios may be lower with more of them. The servers' CPU time a step is 1.46 times the plain town's with
  follows, and 1.04 and 1.09 times with messages. The largest server of a million agents had 4.2 and 4.4 GB instead of 3.5 and 3.7.
- The runs are shorter than the scenarios' 100 and 30 steps, and there are two pairs instead of three, to limit the cost of the machines. A third run of
  `follows` was stopped at 80%, at about 93,000 steps a second. The first tenth of a million-agent run is a third slower, which lowers both rates.
- On one 8-core machine with 8 x 256 slots, 30 steps of `follows` had earlier given 16.0, 32.1 and 19.7 against 23.2, 22.3 and 21.3.

## The dip at time scale 0

The rate of `city` in steps a second falls several times over in the middle of the day, and we suspected the new dependencies. But `daily` falls as far
in the same tenths, steps 115 to 201, which contain the gathering in the plaza. The servers' profiles of those tenths match too: the coordinator's loop
has 17% and 18% of the samples, and the store 20% and 18%. Fewer steps are idle then, and a call in the plaza has hundreds of neighbors. This was one run
of each on six cores of a shared machine, so only the shapes were compared.

# Hedging

## Problem

At 20,000 slots, `festival` takes 5.95 s a step against a critical path of 5.61, with 83% of the slots idle. No schedule
can gain more than 6%; only shorter calls on the critical path can. The goal was half of lockstep's 8.00 s for at most 25%
more calls.

Figures are seconds per step in virtual time, at budget 0.25, when a new attempt redraws half of the log-latency variance.

## Fixed delay (commit 7f55b1b, removed)

Add a call whenever a step has run for another delay, while the budget lasts.

| Delay | 1 s | 1.15 s | 1.3 s | 1.5 s | 2 s | Budgeted, 0.05 | Budgeted, 0.25 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `festival` | 3.92 | 3.93 | 4.04 | 4.19 | 4.58 | 3.57 | **2.72** |
| Extra calls | 25% | 25% | 22% | 17% | 9% | 5% | 25% |
| Same under `max_skew: 1` | 8.00 | 7.91 | 7.87 | 7.94 | 7.99 | not run | 7.32 |

A fixed delay just meets the goal, but the budgeted policy beats it with a fifth of the calls. Most slow calls belong to
agents that are far ahead or alone, and the few that hold up a crowd deserve many attempts at once. With independent attempts
(redraw share 1), the best fixed delay gave 2.68 for 24% more calls, and the budgeted policy 1.91.

## The budgeted policy

Eight times in a mean latency, the dispatcher ranks the possible next hedge of every running step by

    benefit = (1 + lead/2)^-2 * sqrt(waiters) * age / calls^1.5

`lead` is the agent's clock minus the lowest, `age` is in mean latencies, and `calls` counts the step's running calls.
`waiters` comes free from the scoreboard: each blocked agent waits for a random one of its blockers, so the count grows as
a call becomes one of the last in its crowd. A hedge starts if its benefit exceeds a threshold, which rises exponentially
as unspent credit falls and in proportion as free slots run out. No constant is a duration, so the policy fits any model.

We varied one term at a time on a quarter-size festival (5,000 agents, 250 steps; 5.81 without hedging). The starting
point was `(1 + lead/4)^-2 * sqrt(waiters) * age^2 / calls^1.5`, at 2.79.

| Term | Values | Results |
| --- | --- | --- |
| Lead | ignored; scale 16; scale 1 | 3.25; 2.98; 2.75 |
| Exponent of waiters | 0 (any waiter counts as 1); 0.25; 1 | 2.87; 2.80; 2.84 |
| Exponent of age | 0; 1; 3 | 2.78; 2.73; 2.90 |
| Exponent of calls | 1; 2; 3 | 2.86; 2.81; 2.91 |
| Calls per step | 8; 32 | 2.83; 2.80 |
| Scans per mean latency | 4; 16 | 2.83; 2.79 |
| Credit reserve, in steps | 3; 20 | 2.80; 2.79 |
| Also hedge calls that nobody waits for | | 2.78 |

Only the lead matters much. We had expected age to dominate, as it does when hedging independent requests, but the waiter
count already carries that information. At full size with another seed, lead scales of 1 and 2 gave 2.74 and 2.75.

## Backing off: a wrong first version

The first version switched to probing when fewer than 5% of the last 256 hedged steps were won by a hedge. Under
`max_skew: 1` it spent only 9.4% of its 25% and gave 7.93, which would have flattered our speedup over lockstep. Lockstep
starts thousands of hedges together, and the first outcomes of such a burst are all losses, since no hedge has had time to
finish. The rate is now measured over at least 16 mean latencies, which gives 7.32. Where hedges never win, the waste rose
from 0.2% to 0.4% of calls.

To be fair to lockstep we also retuned the policy for it: dividing by `calls` instead of `calls^1.5` gives 6.89, and 64
calls a step 6.78. A global barrier waits for the worst of 20,000 steps, whose slowness is mostly the part that no attempt
redraws.

## With few slots

At 4,000 slots hedging gives 5.24 from 5.97 and spends only 3.6%. Letting a critical hedge take the slot of an ordinary
call that is 60 steps ahead might gain more, but extra calls must never delay ordinary ones, so we did not try it.
Counting preempted hedges as losses caused false back-offs here; ignoring them gave 5.26 instead of 5.33 (seed 7).

# Scheduling idle steps

## Problem

In a town with sleep and walks, 89% of steps need no model. Under `wake: change` an idle step still depends on its neighbors, so two
sleepers in one room depend on each other at every step. The rule that an input holds only saved states would make each of those steps
wait for a commit.

## Options

| Option | Result |
| --- | --- |
| Workers produce idle steps | Not built. Each would take a round trip and a slot. |
| The scheduler derives a step, saves it, and then derives the next | Not built. With 8 idle steps for each call and 5 ms for each commit, a chain of 250 ms calls would be an estimated 16% slower. |
| **Idle steps build on derived steps, and only calls wait for saves** | Chosen. One day of `daily` at time scale 0.25 on separate machines took 1.3% and 1.4% longer than the rule without overhead. |

An idle step is a function of saved calls, so a new coordinator derives the same ones. That has three consequences.

- A saved step can depend on one that was only derived. A load therefore derives before it checks the cut, or it would report a rollback.
- The wake test reads the previous input, so a load begins one step below the lowest clock.
- The skew limit counts saved clocks, so promise 4 holds for what readers see.

## When to save

A derived step is saved when a call's input holds it, when the lowest clock has passed it, or after an interval that grows with the town.
Waiting lengthens the [spans](idle-spans.md).

The first rule lacked Nagle's algorithm. With 20,000 sleepers, each partial save admitted a few more steps under the skew limit, which
were requested at once. Spans could split but never merge. One run each, on three 8-core servers with `wake: change`:

| Rule | Steps a span | Million steps/s: first tenth, last tenth, whole run |
| --- | --- | --- |
| Request at once | 4.2 | 1.96, 0.58, 0.99 |
| **Wait for the lowest clock's earlier request** | Not counted | 2.72, 3.85, 3.74 |

Runs of 200 steps had hidden the decline.

## A crowd of walkers

A wake test skipped the neighbors that had not changed, but a walker changes at every step. Each test then read two states of every neighbor,
and 3,000 walkers in sight of each other made 6 steps a second. An index entry now also has the last step at which its agent changed in
any other way than by a bounded move. Without such a change, an agent or a whole node that lies a move inside the previous radius was seen before.

| Radius of the crowd, in units of `radius` | 0 | 0.4 | 1 | 4 |
| --- | --- | --- | --- | --- |
| Before, ms a step | 132 | 162 | 110 | 14 |
| After | 3.0 | 11 | 52 | 11 |

These are single runs of `BenchmarkIdleWalkers` on one core of a loaded machine. What remains is the ring at the edge of each view. Every entry grew
from 32 to 36 B. Of ten mutations of the filter, the property tests caught nine, and the tenth has a directed test.

## Wrong guesses

Giving the scoreboard two clocks for each agent seemed local to it. Two callers took the derived clock for the saved one: the count of
remaining steps after a load, which stalled a run near its end, and the skew limit of predictions. The simulation found both
([checking-idle-steps.md](checking-idle-steps.md)).

# Value prediction

## Problem

Hedging gains nothing when a second attempt is as slow as the first. Yet a blocked agent usually knows its whole input but
for one or two slow neighbors, who mostly do what they did before. The rule for keeping the feature, set in advance: at
least 15% less wall time on the unchanged stub town, for at most 25% more calls.

**Decision: keep it.** At 20,000 slots, with no redraw, it saves 27% on `festival` (5.95 to 4.35 s a step in virtual time)
for 9.7% more calls, 29% on `town` for 5.5%, and 25% on `plaza` for 18%. At 4,000 slots it saves only 3% to 13%, and at
1,000 nothing.

## Design

- **Predict.** A laggard keeps its `public`, and either its position or its velocity. A table indexed by the agent's last two
  steps (moved, changed velocity, changed `public`) learns how often each prediction holds, like a two-level branch predictor.
- **Choose.** The product over all laggards in reach is the probability p of a hit. A hit is free and a miss costs a call,
  so the benefit is `p / (1 - p)` times the criticality of [hedging.md](hedging.md), against the same kind of threshold.
  In effect a crowd waits until only a few of its calls remain, and then moves on without them.
- **Check.** When the scoreboard releases the step, the true neighbors must be as many as predicted and include every
  predicted state. Public values are compared by version, so no hash is involved. Only the predicted states are retained; whole inputs
  would take 216 MB for 3,000 agents that all see each other. Under `max_neighbors` that check is unsound, because an
  unforeseen arrival can displace a known neighbor without changing the count, so there all k entries are retained.
- **Depth 1.** A predicted response stays with its worker and feeds no further prediction. That caps the gain at 2x, and
  means that there is never anything to roll back.

## Experiments

On a quarter-size festival (5,000 agents, 250 steps; 5.81 s a step without speculation), budget 0.25:

| Variant | s/step | Extra calls |
| --- | --- | --- |
| Lead scale 16; 4; 2 (chosen) | 4.26; 4.26; 4.28 | 24%; 18%; 13% |
| Least threshold 0.01 instead of 0.05 | 4.26 | 21% |
| Benefit weighted by the age of the blocking call | 4.26 | 19% |
| Half as many scans | 4.29 | 16% |

We expected the budget to be the limit, since one mispredicted agent in a plaza spoils the inputs of some 200 others. It
is not: every variant ends near 4.26, and at full size a budget of 0.05 already gives 4.44. So we chose the cheapest.

The gains add up. On `festival`, moving 0.08 of a 0.25 budget from hedging to prediction gives 2.36 instead of 2.72.
Moving 0.04 is nearly as good (2.42 against 2.38, seed 7). On recorded movement at 20% changes, the default, hedging and
both policies give 1.96, 1.51 and 1.35 for Smallville, and 6.29, 3.68 and 3.50 for UCY.

The price is scheduler time: repeated searches for laggards raise the planner's cost from about 3 to about 11 µs a step.
That is negligible at real latencies, but prediction should stay off for a run that is limited by the coordinator.

## Tests

`TestSpeculationAndFaultsPreserveLockstepInputs` runs both policies with failing calls, worker crashes and failovers, and
fails if any result that may be saved had another input than lockstep. It caught all six bugs that we planted: ignoring
`public`, the position, the neighbor count, displacement under `max_neighbors` or the skew limit, and not preempting.

# Extrapolating a pilot's usage

`outstep plan` gave calls but no cost. A pilot covers the start of a run, when agents remember least, so its mean usage is too low for the rest.

The table has the forecast divided by the true total, from `TestUsageOfAPilotPredictsThatOfTheWholeRun`: synthetic usage of 100 agents, a
pilot of two days of 48 steps for a run of 40 days, two thirds of the steps idle, 10% noise, one seed. No real model's usage was measured.

| Tokens per call | The pilot's mean | A line through the later half | **The lower of that slope and the slope between the halves** |
| --- | --- | --- | --- |
| Constant | 1.02 | 1.02 | 1.02 |
| Growing linearly | 0.09 | 1.04 | 1.03 |
| Growing to a limit within the first day | 0.82 | 1.02 | 1.02 |
| Growing through each day, cleared at night | 1.02 | 9.64 | 1.03 |

The middle column was the first version. It also required the later half's mean to exceed the pilot's, which noise satisfies half of the
time. Both rises must now exceed three standard errors.

No pilot shows whether growth will meet a limit later, so the plan prints both ends: growth to the last step, and none after the pilot. A
pilot of a single day cannot tell a cycle from growth, and errs toward the higher cost.

# Checking idle steps and deltas

## Problem

Both checkers assumed that every record is a response. An idle step has none, and the scheduler now acts on steps that it has derived but not
saved. A checker that used the product's wake test or delta codec would agree with their mistakes.

## Design

There are three separate derivations of the wake rule, each a plain comparison of two neighbor lists by bytes:

| Where | Derives from | When |
| --- | --- | --- |
| `test/simulation/derivation.go` | The periods and whole `private` values that the model drew | At each dispatch, at each save, and over the completed run |
| `test/faults/history/check_idle.go` | The `idle` key of the response that each exported record matches | After the run |
| `test/e2e/idle_reference_test.go` | A lockstep loop over the same model | Before the run, so its call count can be the budget |

| Option | Result |
| --- | --- |
| Idle periods in the existing seeds and cases | Rejected: each would become another execution. They have their own seed range, and each fault has one more case. |
| The oracle sees only saved states | Wrong by design: a saved idle step may depend on a neighbor's unsaved one. The oracle first derives all that it can, and separately requires a call's input to be saved. |
| The oracle implements the readiness rule | Unnecessary. It ignores unknown agents, and a step that one of them could have changed fails the final check. |
| 4,000 recorded agents to reach a standby's threshold | Not tried: that is 256,000 calls before the fault. An overlay lowers the threshold instead. |

From outside, an unsaved idle step in an input has the right bytes, so only timing exposes it. One more reader asks for a state of the latest
request, and a 409 is a violation. Violations with the planted bug, one run each:

| Setting | Violations |
| --- | --- |
| Plaza | 4 |
| And without the periodic save | 5 |
| And behind a straggler, so that the lowest clock forces few saves | 8 |
| And sampling only neighbors, in a longer case | 28 |

## Findings

| Found by | Cause |
| --- | --- |
| The skew check, in 6 of the first 60 seeds | Prediction measured the skew from the lowest derived clock instead of the lowest saved one. |
| The progress check, in 5 of the first 100 seeds | A load counted derived steps as saved, and their save counted them again. The run then reserved no calls for its last steps, and hung. |
| The busy-loop check, in 4 of 1,000 seeds | The check was wrong. Under a tiny work limit, over 100 decisions in a row can derive steps without an event. Now a new maximum of the sum of clocks also restarts the count, and a planted bug shows that it still fails. |

Both product bugs confuse the two kinds of clock.

## The timeout after the last fault

Seed 2,000,001,210 needs 125 s after the last fault, and 2 minutes were allowed. The product was not slow: 34 agents save 2,442 calls in that time, and
the model occupies 87% of the time of their 6 slots, although the budget is raised 18 times. The timeout was chosen for runs of 40 steps, and these have 100.

| Option | Verdict |
| --- | --- |
| 5 minutes for every run of 100 steps | Looser for the runs whose steps are mostly idle |
| Fail only after a time without a saved step | Accepts a run that is arbitrarily slow |
| 2 minutes, and proportionally more once the run has saved over 40 calls an agent since the last fault | Chosen. It requires the same rate of calls, and changes nothing for a run of 40 steps. |

Seeds 2,000,002,301 to 2,000,005,000 use at most 61% of their time. So do the 389 seeds with a large town, two workers and at most 6 slots among the
16,000 from 2,000,010,000. Three of all these need more than 2 minutes, at most 160 s. With three times the latency, seed 2,000,001,210 still fails at 2 minutes.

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
| The busy-loop check, in 4 of 1,000 seeds | The check was wrong. Under a tiny work limit, over 100 decisions in a row can derive steps without an event. It now counts only decisions that advance no clock, and a planted bug shows that it still fails. |

Both product bugs confuse the two kinds of clock.

Of the first 1,500 seeds, 1,499 pass. Seed 2,000,001,210 misses the 2 minutes allowed after the last fault without stalling: its 34 agents make
over 2,500 calls under a budget that the operator raises in small increments, and are at steps 94 to 99 of 100 when the time ends. That
timeout was chosen for runs of 40 steps, and is unchanged.

# A budget grant of the Slurm script undoes a change of the run

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** A setting that `submit --set` had changed during a job returns to the value in the scenario file.

**Cause.** The script raises the budget in parts, and the only way to raise one is to submit the whole scenario again.

**Fix.** By default the script grants nothing, because its cluster [outlives the job](killed-slurm-job-loses-steps.md). With
`LOCAL_DIRECTORY`, a grant uses `submit --budget-only`, which the coordinator applies to the run's current settings in one update. Reading the
settings and submitting them again would lose a change in between.

**Cost.** `SubmitRequest` has the new field `is_budget_only`.

**Tests.** `TestABudgetGrantOfTheSlurmScriptKeepsAChangedSetting` and `TestABudgetOnlyResubmissionKeepsAllOtherSettings`.

**The budget itself.** A grant still replaced a budget that `submit --set` had changed, so a run whose budget was lowered from 6 calls to 4 made 6.
The status now has the field `budget`. The script takes any amount there that it has not submitted as the new whole budget, and looks again directly
before each grant. `TestTheSlurmScriptKeepsABudgetThatWasChangedDuringTheJob` covers a lowered and a raised budget.

**Remaining.** The script cannot see a change to exactly the amount that it has granted, or one between that last look and the grant. Both need the
coordinator to store the grant apart from the budget, which was not attempted.
`TestTheSlurmScriptKeepsABudgetThatWasLoweredToItsGrant` is expected to fail.

**A removed budget returned** if another remained, as a model tester of that change found, because `--set` merges with the scenario. A grant
now sets each removed budget to `null` (`TestTheSlurmScriptKeepsTheRemovalOfOneOfTwoBudgets`). A `null` for all of `model.budget` would
also drop, without a refusal, one that an earlier job's operator added.

**Grants were refused** after an operator had removed a budget and its `max_usage_per_call`, as a model tester saw once. The command validated the
scenario's maximum against the remaining budgets, although `--budget-only` ignores it. A grant now sets the scenario's maxima to `null`, and the run
keeps its own (`TestTheSlurmScriptGrantsAfterTheRemovalOfABudgetAndItsMaximum` and `TestAGrantOfTheSlurmScriptKeepsTheMaximumOfACall`).

# A budget grant of the Slurm script undoes a change of the run

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** A setting that `submit --set` had changed during a job returns to the value in the scenario file.

**Cause.** The script raises the budget in parts, and the only way to raise one is to submit the whole scenario again.

**Fix.** By default the script grants nothing, because its cluster [outlives the job](bug-killed-slurm-job-loses-steps.md). With
`LOCAL_DIRECTORY`, a grant uses `submit --budget-only`, which the coordinator applies to the run's current settings in one update. Reading the
settings and submitting them again would lose a change in between.

**Cost.** `SubmitRequest` has the new field `is_budget_only`.

**Tests.** `TestABudgetGrantOfTheSlurmScriptKeepsAChangedSetting` and `TestABudgetOnlyResubmissionKeepsAllOtherSettings`.

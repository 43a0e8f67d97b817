# A budget grant of the Slurm script undoes a change of the run

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** A setting that `submit --set` had changed during a job returns to the value in the scenario file.

**Cause.** The script raises the budget in parts, and the only way to raise one is to submit the whole scenario again.

**Still open.** A fix needs a request that changes only the budget. None was tried.

**Test.** `TestABudgetGrantOfTheSlurmScriptKeepsAChangedSetting` is expected to fail.

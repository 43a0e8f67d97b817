# A Slurm job whose scenario was refused forfeited the budget

**Found by.** a model tester of the [fix for killed jobs](killed-slurm-job-loses-steps.md).

**Symptom.** A job ended at once because its scenario had another model. After the correction, the next job counted the rest of the budget as spent.
Before that fix, it was one part of twenty. The job's data directories stayed too.

**Cause.** The script recorded its grant before it submitted the scenario and recorded its cluster.

**Fix.** It records the grant last, just before the workers start. A new cluster that fails before then holds no new step, so its data is removed.

**Test.** `TestASlurmJobWhoseScenarioIsRefusedSpendsNoBudgetAndLeavesNoData`.

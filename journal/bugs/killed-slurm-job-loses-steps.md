# A killed Slurm job loses the steps since its last backup

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** After a plain `scancel`, a requeue or the loss of the first node, the next job pays for those steps again, and may
get other responses. The rest of one part of the budget is forfeited.

**Cause.** A job's cluster lives on its nodes' own disks, and only the periodic backup reaches the next job.

**Fix.** The data directories are in the submit directory, which all nodes share. `RUN_ID.cluster` names them from before the first call
until the last backup is durable, and the next job starts its servers on them, with new addresses and a new token. That cluster knows its
own spending. The job refuses to adopt a cluster whose job still runs, or to overwrite a backup that came from elsewhere.

| Option, rejected by reasoning | Reason |
| --- | --- |
| Back up on SIGTERM | By the `scancel` manual of Slurm 22.05, all steps get it at once, and SIGKILL after `KillWait`. A failed node gets nothing. |
| More frequent backups | Each copies the whole run, and the steps since are still lost. |
| Only reuse the nodes' own disks | A requeued job can get other nodes. It remains what `LOCAL_DIRECTORY` does. |

**Cost.** During a job, the shared file system holds every replica, as it held the only copy between jobs. Its `fsync` latency is added to each
save. That was not measured: the tests use a local file system and substitutes for Slurm's commands.

**Check.** Under Slurm 22.05, with six nodes on one machine, a run of 20 agents and 100 steps went through `scancel`, a requeue and SIGKILL, on three sets of nodes.
It took 2,060 calls, and its export equaled that of an undisturbed run.

**Tests.** `TestTheSlurmScriptKeepsTheSavedStepsOfAKilledJob`, `TestTheSlurmScriptKeepsStepsAndBudgetOnOtherNodesByDefault` and
`TestTheSlurmScriptAdoptsNoClusterThatStillRunsOrWhoseBackupWasReplaced`. `TestTheSlurmScriptContinuesWithinTheBudgetAfterAJobDies` now erases the
local disks after the kill, so that it still covers a job on other nodes.

**Still open.** With `LOCAL_DIRECTORY`, a job on other nodes loses both. `TestASlurmJobOnOtherNodesKeepsTheStepsInLocalDirectory` and
`TestASlurmJobOnOtherNodesKeepsTheUnspentPartOfABudget` are expected to fail.

## Other nodes

With `LOCAL_DIRECTORY`, a job on other nodes still restored the last backup, computed the later steps again, and overwrote the only record of
the old directories. It now exits and prints the node list. Requeueing itself onto those nodes was rejected without a trial, since they may be
gone for good, which only the operator knows. Test: `TestASlurmJobOnOtherNodesKeepsTheStepsAndBudgetInLocalDirectory`.

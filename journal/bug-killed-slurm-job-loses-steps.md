# A killed Slurm job loses the steps since its last backup

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** After a plain `scancel`, a requeue or the loss of the first node, the next job pays for those steps again, and may
get other responses. The rest of one part of the budget is forfeited.

**Cause.** A job's cluster lives on its nodes' own disks, and only the periodic backup reaches the next job.

**Still open.** No fix was tried. Starting from the old data directories needs the same nodes, which Slurm does not promise.
Putting them on the shared file system would put every replica on one storage system.

**Test.** `TestTheSlurmScriptKeepsTheSavedStepsOfAKilledJob` is expected to fail.

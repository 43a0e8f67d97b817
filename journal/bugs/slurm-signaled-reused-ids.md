# The Slurm script signaled process ids that its steps no longer had

**Found.** A model developer found it by reading, while searching for the sender of a stray signal.

**Cause.** The script kept the id of a step that had exited, perhaps hours earlier.

**Fix.** It signals only ids that the shell still lists as running jobs.

**Test.** `TestSlurmScriptSignalsNoProcessThatHasReusedTheIDOfAStep`.

# A restore forgets what the run spent after its backup

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** A run is backed up, spends more, and is restored. It then spends that part of its budget again. Older disks have the
same effect.

**Cause.** The count is part of what is restored.

**Still open.** A backup may be restored on any cluster, which cannot know what the original spent later. No fix was tried.

**Tests.** `TestCallBudgetHoldsAcrossARestore` and `TestCallBudgetHoldsAcrossARestoreOfOlderDisks` are expected to fail.

# After a failover, a worker's queue can exceed its memory limit

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** The queue holds one input for each running call, whatever their size. No worker was seen to run out of memory.

**Cause.** A new coordinator sends the input of each announced call at once, and the worker cannot refuse one without losing a
paid call.

**Fix.** A worker drops the input of a recheck that does not fit, as it does for a task, but keeps the call. Once it has room, it
names the call in `returned_recheck_ids`, and the coordinator sends the recheck again.

**Cost.** Those inputs are sent twice or more.

**Tests.** `TestQueuedBytes_LimitRechecksToo`, `TestAReturnedRecheckIsSentAgainUntilItsStepIsSaved`. The coordinator of
`TestTable_RandomEvents` now answers the new field too.

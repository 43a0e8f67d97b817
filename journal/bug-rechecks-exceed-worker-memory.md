# After a failover, a worker's queue can exceed its memory limit

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** The queue holds one input for each running call, whatever their size. No worker was seen to run out of memory.

**Cause.** A new coordinator sends the input of each announced call at once, and the worker cannot refuse one without losing a
paid call.

**Still open.** The coordinator would have to pace those inputs. That was not tried.

**Test.** `TestQueuedBytes_LimitRechecksToo` is expected to fail.

# One worker's stuck id lookup blocked the completion, pause and cancellation of every run

**Found by** a model tester of large clusters. A run stayed `running` with all 600 steps saved, and `pause` and `cancel` of another run
timed out.

**Cause.** A call that waited for the ids in its response ignored its cancellation. A worker echoes a barrier only after it has reported
every canceled call, and the coordinator waited for each echo without a deadline.

**Fix.** A canceled call stops waiting, and is reported as canceled and billed. Barriers also have a deadline. After 5 s in which no worker
has echoed, the coordinator ends the sessions of the remaining workers and names them in `last_error`. It completes the barrier after 5 s
more. Their calls keep their leases for those 5 s, so a worker that is only slow announces them again and repeats none.

**Cost.** Such a worker drops the tasks that it has not begun.

**Tests.** `TestLookup_EndsWithItsCallAndDelaysNoBarrier`, `TestPauseEndsWithoutTheEchoOfAWorkerAndRepeatsNoneOfItsCalls`.

# A large crowd on many slots took the coordinator past 6 GiB

**Found by** a model tester of the scheduler. 20,000 agents saw each other, and one worker had 10,000 slots. The coordinator passed 6 GiB
within 17 s, with under 1,500 calls made.

**Cause.** The loop built a neighbor list of 480 KB for every free slot, faster than a session could encode and send them. Only the slot
count bounded a session's queue.

**Fix.** The sessions share a limit on queued neighbors. A session beyond its share gets neither tasks nor rechecks until its sender takes
the queue. The same run then stayed at 718 MiB, and made 12,424 calls in a minute.

A limit on the total alone would let one slow worker stop the others. Building a list only when it is sent would need the scoreboard on
the sender's goroutine. Neither was built.

**Cost.** A worker whose queue is full waits for one decision of the loop, while the previous batch is sent. The limit is checked after each
decision of up to 256 tasks, so many blocked sessions can each exceed their share by that.

**Tests.** `TestSessionWithABacklogGetsNoTaskUntilItsOutboxSends`, `TestBackpressureDefersTasksAndRechecks`.

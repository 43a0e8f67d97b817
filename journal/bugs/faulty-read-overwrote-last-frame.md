# A faulty read at a start overwrote the intact last frame of the log

**Found by** a model tester of the storage code, by reading it.

**How it showed.** In a unit test, one transient wrong bit in a read made the next start lose the last entry and retire the Raft id.

**Cause.** Each start writes the last frame again, in case its sync had failed. It read that frame a second time, and did not verify it.

**Fix.** It writes the bytes that it has verified.

**Cost.** One frame of memory during the start.

**Test.** `TestOpen_WritesNoFaultyReadOverTheLastFrame`.

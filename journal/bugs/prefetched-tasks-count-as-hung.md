# Prefetched tasks counted as unanswered calls

**Found by** a model tester of the scheduler. Five slow calls and one prefetched task on a worker made the six calls that indicate a hang,
so a healthy call was canceled and paid for twice.

**Cause.** The test for a hung worker used its count of assigned tasks.

**Fix.** It counts only the calls that have started. A worker of five slots that does hang now holds its steps until `model.timeout`.

**Test.** `TestAWaitingTaskIsNoEvidenceOfAHang`.

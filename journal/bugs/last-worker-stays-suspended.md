# The only worker stayed suspended

**Found by** a model tester of the connectors. Three calls of one worker timed out, the other worker was then stopped, and no step was saved
in 80 s.

**Cause.** A suspension lasts nine times as long as the failed call, on the evidence that other workers succeed. Nothing ended it when they
left.

**Fix.** Every 5 s, a suspension checks that the run still has a working path, and ends if not. It has no cost.

**Test.** `TestTheLastWorkerDoesNotStaySuspended`.

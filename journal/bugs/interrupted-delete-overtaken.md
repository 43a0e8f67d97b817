# An interrupted delete took effect after a later command had succeeded

**Found.** A model tester of the control requests froze the server that had forwarded a `delete`, interrupted the command, and
resubmitted the run through another server. The submission succeeded, and the run was then deleted.

**Cause.** The deletion waited for its barrier. The frozen server could not report that the client had left, and only a later
request of the same kind refused a waiting one.

**Fix.** A request that takes effect gives each waiting request of another kind a version conflict. A command or server whose
client is still there repeats it, so it is ordered last. Nobody repeats an abandoned one.

**Rejected on paper.** Making later requests wait behind the deletion would have deleted the run all the same.

**Cost.** A request that is overtaken waits for a second barrier.

**Test.** `TestAWaitingRequestGetsAVersionConflictOnceALaterOneOfAnotherKindTakesEffect`.

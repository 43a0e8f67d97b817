# An outage pauses a run if one step was rejected just before it

**Found by.** a model tester of the fixes for rejected steps.

**Symptom.** One step of a crowd got 429 for 4 s while the others finished. The service then answered 503 for longer than
`retry_timeout`, and the run paused for that step.

**Cause.** By reading, successes from before the outage count as evidence against the step, so [no
replay](bug-rejected-step-after-failover.md) tests the service.

**Still open.** No fix was tried.

**Test.** `TestAnOutageAfterBriefRejectionsOfOneStepCausesNoPause` is expected to fail.

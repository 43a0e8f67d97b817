# An outage pauses a run if one step was rejected just before it

**Found by.** a model tester of the fixes for rejected steps.

**Symptom.** One step of a crowd got 429 for 4 s while the others finished. The service then answered 503 for longer than
`retry_timeout`, and the run paused for that step.

**Cause.** By reading, successes from before the outage count as evidence against the step, so [no
replay](rejected-step-after-failover.md) tests the service.

**Fix.** Those successes decide alone only if they have overtaken the step for 70 s, which outlasts a limit per minute. After a
shorter time, replays test the service first.

**A regression.** A model tester of this fix saw that the run then never paused if the replay always failed too. Replays now alternate between
two agents, and the shorter evidence decides if the service answers a replay with an invalid response, 409 or 500
(`TestAnOvertakenStepPausesTheRunAlthoughAReplayFails`).

**Cost.** Two repeated calls before a pause, if the other agents came to wait for a faulty step within 70 s.

**Remaining.** A step that alone was rejected for over 70 s is still blamed if an outage follows. Only replays before every pause
could exclude that.

**Test.** `TestAnOutageAfterBriefRejectionsOfOneStepCausesNoPause`. `TestAnOutageAfterLongRejectionsOfOneStepCausesNoPause` is expected to fail.

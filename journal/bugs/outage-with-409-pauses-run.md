# An outage with status 409 is blamed on a briefly rejected step

**Found by** a model tester of the [fix for outages after rejections](outage-after-rejections-pauses-run.md). Release 68348cc5 shows it too.

**How it showed.** One step got 429 for 10 s while the other agents finished. The service then answered every call with 409 for 100 s, and the run
paused after about 74 s, in 2 of 2 runs. With 503, it waited and completed.

**Cause.** A replay that gets 409 counts as evidence that the service refuses repeated requests, so the earlier successes decide against the step.

**Still open.** No fix was tried. Without that rule, a step that is always rejected would never pause a run on a service that answers each
repeated request with 409.

**Test.** `TestAnOutageWithStatus409AfterBriefRejectionsOfOneStepCausesNoPause` is expected to fail.

# Reuse skipped the leading steps of a canceled or interrupted origin

**Found by** a model tester of forking workflows.

**Symptom.** A fork without the origin's stuck agent paid again for all 1,140 steps above the lowest clock. Reuse also ended without a word when the
origin's model changed.

**Cause.** Steps above `min_step` were used only if a load of a paused origin had found them to be a consistent cut. A canceled run is never loaded,
and `outstep run` paused an interrupted one only after it had submitted the fork.

**Fix.** `outstep run` pauses first. A call of a canceled origin is a hit if no agent that lacks the previous step can have been within its radius,
which holds whether or not a shard was rolled back. Checking the cut as a backup does would read the whole run. The bound is stricter than the scheduler's,
so calls near a lagging agent, or while one has declared travel, remain misses.

A call whose neighbors fill `max_neighbors` now uses the distance of the farthest one instead of the radius, since no state beyond it can displace one
(`TestReuseCopiesStepsNearALaggardOfACanceledOrigin` and `TestAnAbsentStateMattersOnlyIfItMayDisplaceANeighbor`). That was not extended to steps with rooms or follows.

**Still open.** The origin's model change ends reuse even for earlier steps. A resubmission now says so. Copying up to the change's `min_step` is unsafe,
since a rollback can make the new model compute those steps again.

**Cost.** Such a lookup compares its position with that of each lagging agent.

**Tests.** `TestAForkReusesTheLeadingStepsOfACanceledOrigin`, `TestAForkReusesTheLeadingStepsOfAnInterruptedOrigin`,
`TestACallOfACanceledOriginIsAMissIfALostStepMayHaveBeenItsNeighbor` and `TestAResubmissionReportsThatTheOriginsModelChangeHasEndedReuse`.

`TestReuseDoesNotEndSilentlyAtTheOriginsModelChange` and `TestReuseCopiesStepsNearALaggardOfACanceledOriginWithRooms` are expected to fail.

# With regions, `explain` named an agent that did not block

**Found by.** a model that read the code of regions.

**Symptom.** Under `max_neighbors`, the chain continued at a distant slow agent that could not be among the nearest, and missed
the true blocker.

**Cause.** Without its index the coordinator does not know the cutoff distance, and took the slowest agent within `radius`.

**Fix.** It takes the laggard that could come closest. If any laggard is within the cutoff, that one is.

**Idle agents.** One that can wake is seen at its last saved step, although its region may have derived later ones. The scan now prefers any
other laggard within reach. An idle agent that has a blocker of its own has derived nothing, so only the end of a chain can be wrong. Such a request
got 503 [at first](explain-timed-out-with-regions.md). Asking the regions to save their deferred steps would instead let a dashboard slow a run.

**Cost.** Under `max_neighbors`, `explain` always scans all agents, and its chain can be longer.

**Tests.** `TestGetBlockerNamesNoLaggardBeyondMaxNeighborsWithoutAnIndex`, `TestGetBlockerNamesNoIdleAgentThatItsRegionHasAdvanced` and
`TestExplanationEndsAtNoIdleAgentThatARegionMayHaveAdvanced`.

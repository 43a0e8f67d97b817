# With regions, `explain` waited for tens of seconds or failed

**Found by** a model tester of the clients. In a healthy run of 211,600 agents, nearly all idle until a neighbor changes, 4 of 40 commands
failed after 30 s, and the median took 7 s.

**Cause.** The [fix for a wrong blocker](explain-named-no-blocker.md) answered 503 if the chain ended at an idle agent that a region may have
advanced. After each save, the chain ended at the next such agent. The 36 commands that succeeded all ended at the phase `saving`.

**Fix.** The chain ends at its last agent that is certain, with the phase `unknown`. All 40 commands then took at most 0.1 s, and 37 ended at
that phase. A run that stalls loses its regions within about 5 s, and its chains are then complete.

**Rejected without being built.** Undoing the earlier fix would again name agents that do not block. Asking the region would give the complete
chain, but needs a new request between servers.

**Cost.** The API has one more phase, and such a run's `explain` says little while the run advances.

**Test.** `TestExplanationEndsAtNoIdleAgentThatARegionMayHaveAdvanced`, which expected the 503, now expects that chain.

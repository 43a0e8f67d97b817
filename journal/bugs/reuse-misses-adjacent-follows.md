# Reuse missed agents that follow an adjacent id, in a fork that shifts the indexes

**Found by** a model tester of forking workflows, with a random lockstep oracle.

**Symptom.** With 20 couples and one distant added agent, 20 of 800 steps were reused, and all 40 agents diverged.

**Cause.** The copied record was validated with `follows` in the fork's indexes, but its own index still the origin's. Where the two were
equal, it seemed to follow itself.

**Fix.** `convertSections` converts every index before it validates. It has no cost.

**Test.** `TestAForkThatShiftsIndexesReusesAgentsThatFollowAnAdjacentID`.

# Initial memories beyond max_memories were silently dropped

**Found.** A model tester of the outputs gave an agent 60 memories, and 11 remained after step 1.

**Cause.** The check of initial states did not compare their number with the limit.

**Fix.** Revision 2 refuses such an agent at step 0. A fork at a later step may still lower the limit.

**Test.** `TestValidateAgent_RefusesMemoriesThatTheFirstStepWouldDrop`.

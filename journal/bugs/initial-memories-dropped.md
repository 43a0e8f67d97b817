# Initial memories beyond max_memories were silently dropped

**Found.** A model tester of the outputs gave an agent 60 memories, and 11 remained after step 1.

**Cause.** The check of initial states did not compare their number with the limit.

**Fix.** Revision 2 refuses such an agent at step 0, and in a fork's edit, which the first fix missed. A fork may still lower the limit
for the memories that it inherits.

**Test.** `TestValidateAgent_RefusesMemoriesThatTheFirstStepWouldDrop` and `TestEdits_RefusesOnlyTheExcessMemoriesThatAnEditWrites`.

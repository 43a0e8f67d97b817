# `verify --rerun` failed for a step that had needed a seventh reply

**Found by** a model tester of calls, on a correct run that had been resumed after five invalid replies.

**Cause.** A rerun made six attempts at a step, but each resume allows a deterministic OpenAI model five more replies.

**Fix.** A rerun follows such replies for 20 attempts, which covers three resumes at one step. Other failures still get six, and the
reservation still bounds the whole cost.

**Test.** `TestRerunFollowsAChainThatAResumeHasExtended`.

**Under a budget.** A model tester of the clients found that a rerun of one step with eight replies still failed, with 99,987 calls left, because it had
reserved six attempts a step. When that is spent, the rerun of an OpenAI model now reserves the other 14, as far as the budget has them. Reserving 20 at the
start was rejected on paper, since a killed rerun keeps its whole reservation. `TestRerunFollowsALongChainWithinABudget` covers it.

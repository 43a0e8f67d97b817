# `verify --rerun` failed for a step that had needed a seventh reply

**Found by** a model tester of calls, on a correct run that had been resumed after five invalid replies.

**Cause.** A rerun made six attempts at a step, but each resume allows a deterministic OpenAI model five more replies.

**Fix.** A rerun follows such replies for 20 attempts, which covers three resumes at one step. Other failures still get six, and the
reservation still bounds the whole cost.

**Test.** `TestRerunFollowsAChainThatAResumeHasExtended`.

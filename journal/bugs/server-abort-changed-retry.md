# A reply that the server aborted changed the retry's seed and prompt

**Found by** a model tester of the OpenAI adapter, from its source.

**Symptom.** After status 200 with a `finish_reason` such as `abort`, the retry sent another request, so the record could differ from lockstep.

**Cause.** Every unfinished reply counted as the model's mistake.

**Fix.** From revision 2, a reason that names a fault of the server is a failure like status 500, whose retry is unchanged.

**Cost.** A server that always aborts pauses the run after `retry_timeout`, not after five replies. An unknown reason still counts as the model's.

**Test.** `TestCompletion_AReplyThatTheServerAbortedIsAFailure`.

# The truncation probe paused a run whose prompts fit

**Found.** A model tester of the clients and connectors sent prompts of 3,070 tokens with `max_tokens` 1,024 to a server that
refuses more than 4,096 in total.

**Cause.** The padded request was refused, which counted as an invalid response and restarted the probe.

**Fix.** A server that refuses the padded prompt as too large does not truncate, so that refusal confirms the count.

**Test.** `TestCompletion_AProbeThatOverflowsTheContextConfirmsTheCount`.

# A slow run made a fast run's healthy calls be canceled and repeated

**Found by** a model tester of the connectors.

**Symptom.** Beside a run with calls of 25 s, a run at another URL repeated 21 calls in 128 steps.

**Cause.** A worker's unanswered calls were counted over all runs, but compared with the fast run's latency.

**Fix.** Another run's call is evidence of a hang only once the silence exceeds the longest latency of its own endpoint.

**Cost.** A hung worker with mostly slow calls is noticed later.

**Test.** `TestASlowRunCancelsNoHealthyCallOfAFastOne`.

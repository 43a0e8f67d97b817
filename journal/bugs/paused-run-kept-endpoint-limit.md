# A paused run's calls_per_endpoint throttled the other runs

**Found by** a model tester of model calls.

**Symptom.** Beside a paused run with a limit of 1, another run at that URL made one call at a time.

**Cause.** The lowest limit of all runs applied, paused or not.

**Fix.** Paused runs are left out. Their calls in flight still count toward the others' limit. There is no cost.

**Test.** `TestTheCallsPerEndpointOfAPausedRunLimitsNoOther`.

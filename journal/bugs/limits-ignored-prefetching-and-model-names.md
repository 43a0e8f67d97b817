# Prefetched tasks and a second model name exceeded the limits on calls

**Found by** model testers of the connectors and of large clusters.

**Symptom.** A URL had 9 calls under a `calls_per_endpoint` of 8, or 12 under 4 with three model names. A limit of 1 call/s that was set on
a running run was followed by 50 calls in 5 s.

**Cause.** The limit counted only running calls, and for each model name separately. New settings recalled no prefetched task.

**Fix.** One limit for each URL counts all assigned calls. A change of the limits or URLs sends a barrier, at which workers return their waiting tasks.

**Cost.** A waiting task occupies a part of the limit. `submit` does not wait for the barrier, so tasks can start until it reaches their worker.

**Tests.** `TestWaitingTasksCountTowardCallsPerEndpoint`, `TestCallsPerEndpointCoversEveryModelNameAtAURL` and
`TestNewCallLimitsAndURLsRecallPrefetchedTasks`.

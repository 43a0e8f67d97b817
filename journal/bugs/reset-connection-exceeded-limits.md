# A reset worker connection let a run exceed its limits on concurrent calls

**Found by** model testers of the connectors and of large clusters.

**Symptom.** The model had 35 to 52 calls under a limit of 20.

**Cause.** The calls of an ended session no longer counted, so other workers got their share before they were announced again.

**Fix.** They count toward `max_concurrent_calls` and `calls_per_endpoint` until their worker returns or counts as crashed.

**Cost.** After a real crash, that share is idle for the reconnect timeout, usually 200 to 500 ms.

**Remaining.** A worker that returns after that timeout can still have calls beside their replacements.

**Test.** `TestDisconnectedCallsCountTowardLimitsUntilAnnouncedOrLost`.

`TestIsolatedWorkerCountsTowardMaxConcurrentCalls` shows what remains, and is expected to fail.

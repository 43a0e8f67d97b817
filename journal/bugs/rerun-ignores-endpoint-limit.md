# verify --rerun ignored calls_per_endpoint

**Found.** A model tester of the connectors counted up to 64 concurrent calls under a limit of 2.

**Cause.** Only the dispatcher knew the limit.

**Fix.** The rerun has a semaphore for each URL.

**Test.** `TestRerunKeepsCallsPerEndpoint`.

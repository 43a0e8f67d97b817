# One frozen Python process blocked its steps in all processes

**Found.** A model tester of the connectors blocked one event loop for good. Every retry was forwarded to it.

**Cause.** Only the owner of a key applied `--max-join-age`, and only its death released its claims.

**Fix.** Each child sends heartbeats, and the supervisor kills one that is silent for that age, and at least 10 s. Running the call
without the claim was rejected, since the frozen process would also keep its open connections.

**Test.** `test_frozen_owner_is_killed_so_that_a_retry_runs_the_call`.

# SIGTERM canceled Python calls that were joined through another process

**Found.** A model tester of the connectors crashed a worker, and then stopped a service with several processes. Running calls were
lost.

**Cause.** A draining process waited only for its own HTTP connections.

**Fix.** It waits for the connections of its peers too.

**Test.** `test_draining_owner_finishes_a_call_joined_through_a_peer`.

# One request to stop abandoned the calls of a Python service

**Found.** A model tester of the clients and connectors saw it in 2 of 104 trials under `timeout`.

**Cause.** That program signals the process and then its group, and the second signal aborts. The cause was inferred, not traced.

**Fix.** As in the command, a SIGTERM within a second of the first signal does not count.

**Test.** `test_a_duplicate_sigterm_abandons_no_call`.

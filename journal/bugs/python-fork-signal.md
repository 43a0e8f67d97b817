# Terminating a forked child stopped the Python service

**Found.** A model tester of the connectors called `terminate` on a `multiprocessing` child in a step. The service exited with 0.

**Cause.** The fork inherited the handler and the wakeup descriptor, so the parent's event loop received its signal.

**Fix.** Each fork gets the original handlers and no wakeup descriptor. The signals are blocked across the fork, because `terminate`
can arrive first.

**Test.** `test_terminating_a_fork_ends_only_that_fork`.

# The workers of a stopped `outstep run` kept making calls

**Found by.** the model that made Ctrl-Z suspend the workers.

**Symptom.** After SIGSTOP, the command stood still while its workers kept paying for calls.

**Cause.** SIGSTOP cannot be handled, and the workers have their own process groups.

**Fix.** A worker that `outstep run` has started reads its parent's state in `/proc` every 100 ms. While the parent is stopped,
the worker saves its calls in flight and waits. A heartbeat through the parent's pipe would also work without `/proc`, but would
take a parent without CPU time for a stopped one; it was not tried.

**Cost.** Ten reads of `/proc` a second in each local worker. Calls can start for 100 ms after the signal. Systems other than
Linux are unchanged.

**Test.** `TestSIGSTOPStartsNoCallAndRepeatsNone`.

# One request to stop `outstep run` abandoned the calls in flight

**Found by** two model testers, of the storage code and of the command-line workflow.

**How it showed.** SIGTERM to every process of the job, as a service manager sends it, or from `timeout`, made up to all calls in flight be
paid for again.

**Cause.** A second signal means "abandon the calls". A worker got one from the manager and one from its parent, and `timeout` signals a
process and then its group.

**Fix.** A child of `outstep run` ignores further signals, since its parent aborts it with SIGKILL. Any other process counts signals as one
within 1 s for SIGTERM, and within 50 ms for SIGINT.

**Cost.** Ctrl-C takes effect 50 ms later.

**Tests.** `TestRunDrainsWhenEachOfItsProcessesGetsSIGTERM` and `TestADuplicateSIGTERMIsNoSecondRequest`. The case of `timeout` depends on
timing, and did not show again on real processes before the fix.

# A decommissioned server can exit with status 1

**Found by** a model tester's checker of client histories, in two runs with membership changes.

**How it showed.** A server that had been restarted during its decommission logged that it was stopping for that reason. It then exited with status 1 and
the error for a removed server. Its replicas had moved, and no step was lost.

**Cause.** The first guess was a race between a peer's refusal and the regular stop. The code rules that out: a process records one cause for
stopping, and a refusal only passes it a map. The only other source of that error is a start on a directory whose map already shows the removal. So
the two lines in the log came from two processes, of which the second was started after the first had saved its removal. The runs' logs were not kept.

**Decision.** That refusal stays, since it tells an operator why a server does not start, and the manual now states it.

**Test.** `TestHost_ThatRestartsDuringItsDecommissionStopsWithoutAnError` shows both exits.

# A decommissioned server can exit with status 1

**Found by** a model tester's checker of client histories, in two runs with membership changes.

**How it showed.** A server that had been restarted during its decommission logged that it was stopping for that reason. It then exited with status 1 and
the error for a removed server. Its replicas had moved, and no step was lost.

**Cause.** Probably a peer's refusal, which is fatal, races with the regular stop. This was not traced.

**Still open.** No fix was tried, and there is no test.

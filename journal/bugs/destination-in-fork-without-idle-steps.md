# A fork without idle steps showed a destination that was reached

**Found.** A model tester of the clients and connectors forked with `max_idle_steps: 0` after an arrival in an idle step. The
prompt said that the agent was still walking.

**Cause.** Only runs that allow idle steps cleared such a destination.

**Fix.** Revision 2 clears it in every fork too.

**Test.** `TestBuildRequest_OmitsAReachedDestinationWithoutIdleSteps`.

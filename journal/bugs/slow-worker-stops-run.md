# After a failover, one worker on a slow link stopped the run

**Found by** a model tester of the scheduler. With one worker at 1.2 Mbit/s, no step was saved for 40 to 60 s after a failover.

**Cause.** Each session began with all rechecks in messages of 256 KiB, and ended before the first had arrived. The worker reconnected in
time, got its leases again, and the same message was sent from its start.

**Fix.** A message with a recheck takes no further task at 16 KiB. For links that are slower still, a lease now has an age that
survives sessions. Once four sessions have announced a result over 10 s, its step is repeated elsewhere, the worker gets no task for a
minute, and `last_error` names it. This does not apply while the servers are overloaded or most workers are affected.

**Cost.** Those calls are paid for twice.

**Tests.** `TestRechecksTravelInMessagesThatASlowLinkDeliversWithinTheLease`, `TestAResultThatEverySessionAnnouncesAgainLosesItsLease`.

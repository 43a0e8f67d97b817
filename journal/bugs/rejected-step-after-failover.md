# A step that was always rejected no longer paused the run after a failover

**Found by.** an existing test, which [the fix for outages](outage-blamed-on-step.md) broke. A model tester of calls found the
opposite error: a gateway answered that fix's replays from its cache during an outage, and the run paused.

**Cause.** Only two successful replays could blame a step. A new coordinator has no input to replay, and a cached answer counted
as a success.

**Fix.** Three rules, in order. If new steps succeeded between the step's rejections three times, and none has failed since, the
run pauses without any replay. Otherwise the replays decide. If there is no input, or a replay is eight times as fast as both its
original and the mean call, weaker evidence decides: calls that began no earlier than the step succeeded after its first
rejection. The ledger holds that step, in the optional field `rejected_step`.

**Why the replays remain.** Let one agent lag while the others finish, and let all its attempts get 503 for longer than
`retry_timeout`. If the step is at fault, the run must pause. If the service is down, the run must continue once it is back. The
coordinator sees the same reports in both cases, and the only other true inputs are those of saved steps. So every rule that
repeats no successful call is wrong in one of the two cases. A pause that ends by itself only moves the error, since `outstep run`
must either exit at it or not.

**Rejected without being built.** Rebuilding an input after a failover: the scoreboard has discarded those states. Saving the
input in the catalog: it can have megabytes, and after a rollback its values would enter workers' caches under the names of other
values.

**Remaining.** A crowd or a last step still costs two repeated calls before this pause. After a failover, a step that was rejected
only after all others had finished is retried without a pause. A quota that ends within a crowd's step, followed by a failover,
can be blamed on a step. A cache that is less than eight times as fast as the model is not recognized.

**Tests.** `TestAStepThatAloneIsRejectedPausesTheRunAfterAFailoverToo`, and the last three of `dispatch/replay_test.go`.
`TestAnOutageCausesNoPauseAfterAFailover` gave the dispatcher the same reports as the first of these and required the opposite
result. It now has the case that was reported: a lagging agent.
`TestARejectedLastStepRepeatsNoSuccessfulCall` and `TestARejectedLastStepPausesTheRunAfterAFailover` are expected to fail.
So are `TestARejectedStepOfACrowdRepeatsNoSuccessfulCall`, `TestARejectedLastStepPausesTheRunBehindACachingGateway`,
`TestAnOutageWithinTheStepOfACrowdCausesNoPauseAfterAFailover` and `TestAnOutageWithinTheStepOfACrowdCausesNoPauseBehindACachingGateway`.

# A run that failed at a shared URL nearly stopped the others

**Found by.** a model tester of calls. Beside a run that got 500 for every call, or had a limit of 2 calls/s on its key, a healthy
run made 1 to 2 calls/s instead of nearly 40.

**Cause.** The throttle and the suspensions of paths belong to the endpoint. Only a run whose every call was rejected was kept out
of them. Successes of the healthy run also counted as evidence against single steps of the other.

**Fix.** Errors from several workers now count like rejections. A step is blamed only on its own run's successes. If the throttle
delays a run whose calls succeed, each run with frequent failures gets a second controller, which alone sees them, and the shared
throttle searches upward (`routing/isolation.go`). If all runs then fail, the limit is the endpoint's. That ends the isolation,
and the next one waits twice as long, up to 10 minutes.

**Rejected without being built.** A throttle for every run from the start. Both its rises and its cuts are proportional to the
run's calls, so nothing would make the shares of a common limit equal. Waiting for statistical proof: at 2 calls/s and 2% failures
it takes minutes.

**Cost.** Under a common limit, each wrong isolation causes some rejections, which are not billed.

**Tests.** `TestARunKeepsItsShareBesideOneThatFailsAtTheSameURL`, and for the opposite errors
`TestRunsShareALimitOfTheirEndpointEqually` and `TestARunThatFailsBesideAHealthyOneStillPauses`.

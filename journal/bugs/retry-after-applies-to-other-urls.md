# One URL's Retry-After delayed steps at all URLs, even after its removal

**Found by** model testers of connectors, calls and outputs. Beside a healthy URL, one that answered 503 with `Retry-After: 10` held a crowd
to 5 steps in 100 s, and never counted as failing. After `Retry-After: 36000`, a resubmission with another URL made no call.

**Cause.** Rejections never made routing avoid a URL, and the delay belonged to the step alone.

**Fix.** A run avoids a URL that has only rejected it for a second and two typical latencies, while another works. It then counts in
`outstep_run_failing_endpoints`. The steps of an avoided or removed URL wait at most 1 s and go elsewhere. No step returns to a URL before
that URL's `Retry-After`.

**Cost.** Two URLs that share one quota each reject a step before it waits.

**Tests.** `TestARunKeepsItsRateWithOneBrokenURLAndUsesItAgainLater`, `TestTheRetryAfterOfAURLEndsWhenTheRunGetsAnother`,
`TestAStepDoesNotReturnToAURLBeforeItsRetryAfter`.

# Calls reached an endpoint that rejected all of them during its Retry-After

**Found by.** a model tester of calls: 9 to 25 calls in the first third of 45 s.

**Cause.** Polls continued for a third of the delay, since a quota may return sooner. A delay above a minute never applied in
full.

**Fix.** Once every new call has been rejected for 1.1 s, and at least three, the delay applies to the endpoint
(`routing/ban.go`). From eight rejections, one above a minute applies in full to the rejected run. Other runs may have other keys,
so they wait for a minute at most.

**Cost.** A service that overstates its delay is idle for longer.

**Tests.** `TestNoCallReachesAnEndpointDuringItsRetryAfter`. `TestAdmissionHonorsPausesAndRecoversFromAnyFaults` checks the
endpoint's delay again. Its earliest form needed only three rejections in a row, which contradicts
`TestAFewRejectionsWithRetryAfterKeepTheRate`: four rejections within milliseconds must not stop 256 slots.

**Side effect.** The pause for a spent quota needed ten rejections, which now took 181 s at `Retry-After: 20`. It needs three, over the same
70 s (`TestASpentQuotaWithAShortRetryAfterPausesTheRunAtTheNextAttempt`).

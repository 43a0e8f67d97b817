# A spent quota with a long Retry-After never paused the run

**Found by** a model tester of the connectors.

**Symptom.** After `insufficient_quota` with `Retry-After: 3600`, the run stayed `running`.

**Cause.** The 70 s without a success were checked only when a rejection arrived, and no attempt was due.

**Fix.** A timer checks them too, if every URL has sent that error with a delay above 70 s. A shorter delay may be a limit per minute,
so the next attempt decides it. There is no cost.

**Tests.** `TestASpentQuotaWithALongRetryAfterPausesTheRun`, `TestOneQuotaErrorWithALongRetryAfterPausesUntilResume` and, for the opposite error,
`TestAQuotaErrorOfOneMinuteOrOneURLCausesNoPause`.

# One slow repair postponed the next for half a minute

**Found.** Tests of repairs exceeded their 30 s under the race detector. With 22 tests on three cores, a log showed an attempt of 7 s, and success 34 s after the damage.
`TestRepair_LostTableIsRefilledAsFarAsALaggingReplicaHasIt`, which failed in CI, passed about 200 such runs, so its cause is inferred.

**Cause.** A failed repair was followed by a delay of four times its duration, so that the replica could apply entries.

**Fix.** That part of the delay exceeds the duration by at most 2.5 s. A replica whose long repairs keep failing now has half of its time for entries, not 80%.

**Test.** `TestRepair_OneSlowAttemptPostponesTheNextOnlyByAboutItsDuration`.

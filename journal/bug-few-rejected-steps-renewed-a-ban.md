# Three rejected steps stopped a slow run for good

**Found.** A model tester of the fixes limited a run to one call a second, and rejected three adjacent agents with a `Retry-After`
of 60 s.

**Cause.** Three rejections in a row apply that delay to the whole endpoint. When it ended, one of the same steps went first, and
renewed it.

**Fix.** While fewer than eight steps have been rejected, a retry renews nothing.

**Failed attempts.** Requiring eight rejections, or ignoring all retries, sent calls during the delay of an endpoint that rejects
everything.

**Remaining.** The other steps still wait for the first delay, and eight or more adjacent faulty steps still renew it.

**Test.** `TestAFewRejectedStepsOfASlowRunDoNotStopTheOthers`, whose last assertion is expected to fail.

# Three rejected steps stopped a slow run for good

**Found.** A model tester of the fixes limited a run to one call a second, and rejected three adjacent agents with a `Retry-After`
of 60 s.

**Cause.** Three rejections in a row apply that delay to the whole endpoint. When it ended, one of the same steps went first, and
renewed it.

**Fix.** While fewer than eight steps have been rejected, a retry renews nothing.

**Failed attempts.** Requiring eight rejections, or ignoring all retries, sent calls during the delay of an endpoint that rejects
everything.

**Second fix.** The other steps still waited for the first delay. If an endpoint had fewer than eight starts in the 1.1 s before a
series, the series now stops other steps for one second for each rejection, and in full from the eighth. On real processes, the
run made 46 successful calls in 50 s instead of 10.

**Cost.** A slow run sends up to five more calls, which are not billed, to an endpoint that does reject everything. Three faulty
steps and a ban give the same reports, so only another call can tell them apart.

**Remaining.** Eight or more adjacent faulty steps look like a ban, and renew it.

**Test.** `TestAFewRejectedStepsOfASlowRunDoNotStopTheOthers`.
`TestManyAdjacentRejectedStepsOfASlowRunDoNotStopTheOthers` is expected to fail.

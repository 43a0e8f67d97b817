# The dashboard showed a healthy run with slow calls as stalled

**Found by.** a model tester of the dashboard, in Chromium.

**Symptom.** With calls of 22 s, the badge said `stalled` at every step, and the time left vanished.

**Cause.** The threshold was 15 s for every model.

**Fix.** The status has `activity.mean_call_seconds`, and the threshold is at least three times that. Learning it from the gaps
that the page sees was rejected, because each page load would show the first gap as a stall.

**Cost.** A hang of a slow model is shown later. Until a call has succeeded under the current coordinator, the threshold is still
15 s.

**Test.** `TestAGapOfOneSlowCallIsNoStall`.

# Several faulty URLs paused a run although another worked

**Found by.** a model tester of the fix for [one faulty URL](bug-one-bad-worker-or-url-pauses-run.md).

**Cause.** Five refusals from any two URLs paused the run. A URL is avoided only from its third failure, and one that refuses at
once has the fewest calls, so faulty URLs passed a step among themselves. With untrusted certificates, two refusals sufficed.

**Fix.** A refused step goes, without a growing backoff, to a working URL that has not refused it. The run pauses only when none
is left.

**Cost.** A step that no URL can serve gets one attempt at each, so more than five if the run has more URLs.

**Test.** `TestOneWorkingURLAmongManyThatRefusePausesNoRun`.

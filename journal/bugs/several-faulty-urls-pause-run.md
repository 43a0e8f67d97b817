# Several faulty URLs paused a run although another worked

**Found by.** a model tester of the fix for [one faulty URL](one-bad-worker-or-url-pauses-run.md).

**Cause.** Five refusals from any two URLs paused the run. A URL is avoided only from its third failure, and one that refuses at
once has the fewest calls, so faulty URLs passed a step among themselves. With untrusted certificates, two refusals sufficed.

**Fix.** A refused step goes, without a growing backoff, to a working URL that has not refused it. The run pauses only when none
is left.

**Cost.** A step that no URL can serve gets one attempt at each, so more than five if the run has more URLs.

**Test.** `TestOneWorkingURLAmongManyThatRefusePausesNoRun`.

**A second case.** A random search over faults of workers and URLs found that a fatal error at the only working URL paused the run although
an avoided one had recovered. The step now gets one attempt there too (`TestAnAvoidedURLIsTriedAgainBeforeAPause`).

**Remaining.** In that search, up to three of four workers and two of three URLs failed at once, in ways that changed after 10 s. Of 1,500
runs, 51 still paused, instead of 95, and 14 made fewer than ten calls in their fifth and sixth minute. The shortest cases of a pause have a
faulty worker beside a faulty URL, whose failures are then counted against the healthy ones. All 14 have calls that hang.

**A third case.** The search for another worker covered only the URL of the step's first refusal, where a faulty URL hides every healthy
worker. It now covers the URL at which each worker last succeeded (`TestAFaultyWorkerBesideAFaultyURLPausesNoRun`).
That applies to
refusals of a connection, an address or credentials, until five workers have refused the step. In a new search of 300 runs for each kind, pauses fell
from 53 to 27 for certificates, from 53 to 20 for 401, and from 71 to 28 for 404. They stayed at 71 for invalid replies, whose further attempts
[are paid for](invalid-replies-delayed-the-pause.md). `TestAWorkerWithInvalidRepliesBesideAFaultyURLPausesNoRun` is expected to fail.

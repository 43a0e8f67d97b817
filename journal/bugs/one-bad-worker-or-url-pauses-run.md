# One URL that answered 404, or one misconfigured worker, paused the run

**Found by** a model tester of calls. A fifth worker without the key, the certificate or its `worker://` entry paused a run within seconds,
and again after each resume. So did one of two URLs that answered 404.

**Cause.** Invalid responses and fatal errors were always blamed on the step. A party that fails at once always has a free slot, so it got
the retries.

**Fix.** Each run counts its consecutive failures of any kind at each URL, and avoids a URL that serves none of its calls while another
works. It counts refusals for each worker and URL too, suspends that path while another worker works, and names the worker in the status.
Refusals that either explains do not count toward a pause. The others must come from two workers and two URLs, if that many work. A spent
quota and a truncated prompt still pause at once.

**Cost.** A step that no worker can serve may get more than five attempts, up to ten workers or `retry_timeout`. A misconfigured worker gets
up to one call for each slot and minute.

**Tests.** `TestAMisconfiguredWorkerIsNamedAndPausesNoRun`, `TestARunKeepsItsRateWithOneBrokenURLAndUsesItAgainLater`.
`TestRefusalsOnEveryPathStillPauseTheRunSoon` checks the opposite error.

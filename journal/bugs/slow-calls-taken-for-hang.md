# Slow calls that share a worker or endpoint are taken for a hang

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** All eight calls of one worker took 18 s, while the other workers kept getting fast responses. One was canceled and
paid for again.

**Cause.** Until they end, such calls look like a hung proxy. [The dispatcher](../failure-attribution.md) repeats one elsewhere to
tell.

**Still open.** Without that trial, a real hang would stop the run until `model.timeout`. No other fix was tried.

**Tests.** `TestSlowStepsThatShareAWorkerAreNotRepeated` and `TestSlowStepsThatShareAnEndpointAreNotRepeated` are expected to fail.

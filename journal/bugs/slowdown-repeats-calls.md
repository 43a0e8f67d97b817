# Calls are repeated when a model server suddenly slows down

**Found by.** a model tester of calls. This bug is open.

**Cause.** The calls in flight were admitted at the old speed, and wait in the server's queue until they time out.

**Why it remains.** In the test, 256 calls are in flight when the server falls to one a second. It answers 60 within the timeout,
so 196 time out whatever outstep does next. The trace showed 246 timeouts, so a perfect reaction would save a fifth. Only a lower
concurrency beforehand, which `calls_per_endpoint` sets, or ignoring `model.timeout` could save the rest.

**Test.** `TestAServerThatSlowsDownGetsFewRepeatedCalls` is expected to fail.

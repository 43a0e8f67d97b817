# A run stayed slow after a rate limit had ended

**Found by.** measurements of [admission control](../admission-control.md). A limit that held from the start outlasted its cause by
up to 144 latencies.

**Cause.** Without a better level to return to, the interval between searches doubled.

**Fix.** After a rejection, which is not billed, a search is due within 12 latencies and the `Retry-After`.

**Cost.** On seeds 0 to 131 of the sweep, together with the fixes for [shared URLs](failing-run-slowed-others.md), [random
rejections](random-rejections-stopped-run.md) and [Retry-After](calls-during-retry-after.md), the mean share of the best
rate went from 100.2% to 100.0%, and the rejections for each call from 0.024 to 0.036. Twelve backends exceed 0.05, instead of
six. The largest loss was seed 131, with 60 small servers that shed load: from 92% to 80%.

**Wrong guess.** Up to 32 latencies at a low load cost that seed less, but missed the test's bound.

**Test.** `TestAThrottledRunRecoversSoonAfterTheLimitEnds`.

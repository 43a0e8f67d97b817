# Replies without usage were free under `max_usage_per_second`

Found by a model tester of model calls. With one of two URLs omitting `usage`, a run spent 11,900 tokens a second under a limit of
5,000.

**Cause.** The pacer refunded the charge of every success without the name. A rerun's pacer likewise let such calls, and
rejections, lower its mean.

**Fix.** Only a free step, as an estimated budget defines it, is refunded. The run now spends 5,000 a second.

**Tests.** `TestCompletionsWithoutUsageCountTowardMaxUsagePerSecond`, `TestPacerFollowsTheMeanUsageOfACall`.

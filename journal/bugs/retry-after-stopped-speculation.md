# One long Retry-After stopped hedging and prediction for up to a day

**Found by.** a reading of the source.

**Cause.** Each rejection suspended the run's speculation for its whole `Retry-After`, which may concern only one step or URL.

**Fix.** The suspension lasts a minute at most. An endpoint that is throttled or accepts no call gets no speculative one anyway.

**Test.** `TestOneLongRetryAfterSuspendsSpeculativeCallsOnlyBriefly`.

# Only the first of several URLs that differed by their key was called

**Found by** a model tester of the connectors.

**Symptom.** `outstep run` with three keys stalled on the first key's rate limit.

**Cause.** The stored URLs are equal after redaction, and routing dropped duplicates, although workers give the nth URL the nth key.

**Fix.** Each occurrence is an endpoint, with its own measured limits and health.

**Cost.** The scheduler cannot tell keys from a repeated URL, so the occurrences share one `calls_per_endpoint`.

**Tests.** `TestEachOccurrenceOfAURLGetsCallsWithinOneLimit` and `TestURLsThatDifferOnlyByTheirKeyAreAllCalled`.

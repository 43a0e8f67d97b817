# The value of an ordinary header became [redacted] in saved speech

**Found.** A model tester of model calls sent `X-Author: McAllister`, and agents who said that name were saved with `[redacted]`.

**Cause.** Any header whose name contained a fragment such as "auth" or "session" counted as a key.

**Fix.** A response is altered only for a name that can mean nothing else, or for such a fragment together with a value that looks
generated. Errors still hide every header value. The rule depends on the environment of a worker, not on the run, so it needs no
revision.

At first, a name that ends in `token` always counted, because a key that a person chose does not look generated. Now it counts with a word such as `auth`
or `access`, and never with one such as `stop`. For any other, neither saving nor redacting is safe, so the response is invalid and the error names the header.

**Cost.** A run whose model echoes such a value pauses until the header is renamed.

**Tests.** `TestRedaction_KeepsTheValueOfAHeaderThatIsNoKey`, `TestRedaction_NeitherAltersNorSavesAValueThatMayBeAKey` and
`TestValueOfAnOrdinaryHeaderNamedTokenIsNotRedacted`.

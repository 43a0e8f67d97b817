# A misspelled query parameter was ignored

**Found by** model testers of the HTTP API.

**Symptom.** `/map?stpe=5` returned the latest positions. A pair with `;` was dropped, even if it was `uid`.

**Cause.** Handlers read only the names that they knew, and `URL.Query` discards malformed pairs.

**Fix.** Each route lists its parameters. An unknown, repeated or malformed one gets 400, as does an unknown value of `by`.

**Cost.** Clients must drop parameters that never had an effect.

**Tests.** `TestAQueryThatWouldBePartlyIgnoredIsRefused` and `TestEveryDocumentedQueryParameterIsAccepted`.

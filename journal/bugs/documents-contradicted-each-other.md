# Pages of the documentation contradicted each other

**Found by** a model that listed every promise in the documentation.

**Symptom.** Sixteen statements disagreed with another page, for example on when an `Idempotency-Key` changes, which budgets are exact, whether
`TemporaryError` can pause a run, and what exit status 2 means.

**Cause.** Summaries omitted conditions that the detailed pages state.

**Fix.** Each summary now states or links the condition. The five guarantees are unchanged. A page that describes a violation of one calls it a bug.

**Cost.** None.

**Tests.** test/docs checks the links. Nothing checks that prose agrees.

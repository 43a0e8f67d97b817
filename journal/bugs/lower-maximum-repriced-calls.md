# Lowering the maximum cost repriced earlier calls

Found by a model tester of model calls. After 24 timeouts at `max_tokens: 4000`, a resubmission with 200 let the run generate
191,150 tokens under a budget of 100,000.

**Cause.** All calls of unknown cost were multiplied by the current maximum.

**Fix.** The ledger records the maximum. When it falls, the difference becomes a surcharge for each call of unknown cost. A call
in flight gets its part back when it reports a cost. The run now generates 99,950.

**Cost.** A failover forfeits those refunds. Raising the maximum still reprices earlier calls upward, since the old one may have
been wrong.

**Tests.** `TestACallIsChargedTheMaximumUnderWhichItStartedUntilItReportsItsCost`,
`TestLoweringMaxTokensDoesNotRepriceEarlierCalls`.

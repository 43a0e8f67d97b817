# A retry's `Idempotency-Key` changed at a failover, and stayed after a refused reply

Found by a model tester of model calls. A service that stores responses by key was paid 24 times instead of 16 after a failover.
It also repeated the reply to a truncated prompt after every resume, so the run never continued.

**Cause.** The key variant was the id of the failed call, which the next coordinator does not repeat. Only an invalid response
changed it, and not a billed one that paused the run at once.

**Fix.** The variant counts the refused responses of both kinds. The next coordinator counts from 0, and so repeats the same keys.
The count alone would make each `outstep run` fetch the stored replies that paused the last one, so the ledger of a paused run has
the counts of up to 4,096 steps.

**Tests.** `TestARetryKeepsItsKeyAcrossAFailover`, `TestTheRetryOfARefusedReplyHasANewKey`,
`TestARestartAfterAPauseRepeatsNoKeyOfARefusedReply`.

The tester's mock reports 4,000 tokens even for a padded prompt, so the truncation probe pauses its run. A copy that counts the padding, with
its checks unchanged, passes, and still fails at 68348cc5.

**A regression.** The fix also changed the key after a status 500 that passes on a provider's quota error, since that may be billed and
pauses the run. Only a reply that outstep refuses needs a new key, so an error status keeps it again
(`TestTheRetryOfAQuotaErrorKeepsItsKey`).

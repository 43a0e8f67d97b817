# A round of a checkpoint could read the whole store again

**Found by** a model tester of the storage code, by reading it.

**How it showed.** In a unit test, a request that overlapped a transfer of over 10 s began the [comparison](checkpoint-copied-wrong-value.md)
again. On a large store that makes each round as long as the first.

**Cause.** The result expired 10 s after its last use, which a transfer recorded at its end. The receiver can ask for the next round before that.

**Fix.** The result does not expire during a transfer.

**Test.** `TestRepair_RoundsOfATransferShareOneComparison`.

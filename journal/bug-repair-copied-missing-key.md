# A repair copied one peer's loss of a key, although another peer had it

**Found by** a model tester of the operator's tools.

**How it showed.** Server 1 lacked a key, and server 2 had a flipped bit in the table with that key. After its repair, server 2 lacked the key
too. Both omitted a message from their answers, and the scrub reported server 3 as the one that differed.

**Cause.** A repair took the first peer's page as complete.

**Fix.** After a range is replaced, it is compared with all live peers, and takes each key with a checksum that one of them has. The scrub
then reports server 1 as differing, and [calls no replica corrupt](bug-copy-discredited-correct-replica.md) on the word of a repaired one.

**Rejected.** Asking every peer during the replacement would let a silent one stop the application of entries.

**What remains.** The key is missing between the replacement and the comparison, and stays so if the server crashes then, the store has
halted, or the other peer fails. Keys without a checksum and values that differ are left to a scrub.

**Cost.** Each peer reads the replaced range once more, and sends digests. A silent peer delays each attempt by one timeout of 10 s.

**Tests.** `TestRepair_RestoresARecordThatOnlyTheSecondPeerHas`. `TestRepair_RestoresARecordOnceTheOnlyPeerWithItIsBack` is expected to fail.
So are `TestRepair_RestoresARecordAfterAnInterruptedComparison` and `TestRepair_RestoresARecordWithoutAChecksumThatOnlyTheSecondPeerHas`.

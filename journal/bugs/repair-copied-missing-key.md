# A repair copied one peer's loss of a key, although another peer had it

**Found by** a model tester of the operator's tools.

**How it showed.** Server 1 lacked a key, and server 2 had a flipped bit in the table with that key. After its repair, server 2 lacked the key
too. Both omitted a message from their answers, and the scrub reported server 3 as the one that differed.

**Cause.** A repair took the first peer's page as complete.

**Fix.** After a range is replaced, it is compared with all live peers, and takes each key with a checksum that one of them has. The scrub
then reports server 1 as differing, and [calls no replica corrupt](copy-discredited-correct-replica.md) on the word of a repaired one.

That comparison was the only one, so the key stayed missing if the server crashed, the store had halted, or the other peer was down. A repair now
creates the file `UNCOMPARED` before it uses a peer's page, and removes it only if every voter has answered. While the file exists, the replica
waits for all voters and compares its whole store with them.

| Rejected | Why |
| --- | --- |
| Asking every peer during the replacement | A silent one would stop the application of entries. |
| No repair while a voter is down | The damaged records would stay unreadable, and a halted store would not return. |
| Storing the replaced ranges | It saves time only after a rare event, and needs a file format that can itself be damaged. |

**What remains.** The key is missing until the comparison. Values that differ and keys without a checksum are left to a scrub.

**Cost.** Each peer reads the replaced range once more, and sends digests. A silent peer delays each attempt by one timeout of 10 s. A repair syncs
one more file. After one that missed a voter, every voter reads its whole store once, as before a checkpoint.

**Tests.** `TestRepair_RestoresARecordThatOnlyTheSecondPeerHas`, and `TestRepair_RestoresARecordOnceTheOnlyPeerWithItIsBack` with a voter that is down
or fails, and a restart. `TestRepair_RestoresARecordWithoutAChecksumThatOnlyTheSecondPeerHas` is expected to fail.

# A replica served a changed value under valid block checksums

**Found by.** The model that wrote the scrub listed it as a limit. A model tester reproduced it.

**Symptom.** After a value was edited inside an intact file, that replica returned it until a scrub had compared the replicas.

**Cause.** Only blocks had checksums, and each flush and compaction computes those anew from memory.

**Fix.** In record store format 4, each new value begins with a magic and the CRC-32C of its key and payload. Every read checks it,
also one for a peer. A mismatch is damage: the read goes to another replica, and the repair replaces all wrong values with that prefix
and run. No earlier value can begin with the magic, so nothing is migrated. Replicas compare and exchange only payloads, because they
may have been upgraded at different log indexes.

**Rejected.** Comparing two replicas in each read would double its cost, and could not tell which is wrong while the third is down.

**Cost.** 3 to 8 bytes on disk for each record: 1.029 to 1.056 stored bytes for each byte in `BenchmarkRun`, and 87.7 to 90.9 bytes a
step in `BenchmarkIdleRun`, with `-agents 1000 -steps 200`. In three alternating runs on a heavily loaded machine, applying a record
took 5.87, 5.15 and 4.60 µs of CPU before, and 6.07, 5.75 and 5.60 µs after.

**What remains.** Only a comparison finds a missing index key, a changed value of an earlier format, or one that was replaced whole
without a header or changed before it was applied. The [sender of a checkpoint](bug-checkpoint-copied-wrong-value.md) checks every value.

Two designs for the missing key were rejected without being built. A link from each index entry to the previous one misses the last entry
of a mailbox, and costs a read for each applied message. Reading each inbox from two replicas makes every call wait for the slower one.

**Tests.** `TestRepair_ReplacesAWrongValueThatNoReadReturns`, `TestReplicaServesNoWrongContentUnderValidChecksums` and
`TestFormat3StoreOpensWholeAndEqualsAReplicaWithChecksums`.

`TestReplicaWithoutAKeyOfTheMessageIndexOmitsNoMessage` and `TestRepair_CheckpointCopiesNoStoreThatLacksAKey` are expected to fail.

**Measured on an idle machine.** `outstep bench examples/festival.yaml --steps 30 --time-scale 0` on 32 cores, alternating: 68348cc5 took 7.27, 6.99
and 7.00 s. bfb524d8, which has this fix and many others, took 7.13, 7.29 and 7.25 s.

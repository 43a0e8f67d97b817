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

**A damaged header** made a value look like one of an earlier format, so it was served with the header as a part of it. A value without a
header must now be a record of its key's agent and step, a JSON body or a protobuf message.

**A missing key of the message index** leaves no trace in its store. Each read of messages therefore asks the other voters for their keys, and
moves to another replica if the first to answer has one that the list lacks. It costs one more read on each voter, and 1 s if all of them are
silent, in which case nothing is compared. A link from each index entry to the previous one was rejected, since it misses the last of a mailbox.

**What remains.** Only a comparison finds a changed value of an earlier format that is still well formed, or one that changed before it was
applied. A checksum that is added now would not show an earlier change. The [sender of a checkpoint](checkpoint-copied-wrong-value.md)
makes that comparison.

**Tests.** `TestRepair_ReplacesAWrongValueThatNoReadReturns`, `TestReplicaServesNoWrongContentUnderValidChecksums`,
`TestFormat3StoreOpensWholeAndEqualsAReplicaWithChecksums`, `TestDecodeValue_TakesNoDamagedHeaderForAValueOfAnEarlierFormat`,
`TestAReadOmitsNoMessageThatASecondReplicaHas` and `TestReplicaWithoutAKeyOfTheMessageIndexOmitsNoMessage`.

`TestDecodeValue_RefusesAChangedValueOfAnEarlierFormat` and `TestAReadOmitsNoMessageWhileTheOtherReplicasAreSilent` are expected to fail.

**Measured on an idle machine.** `outstep bench examples/festival.yaml --steps 30 --time-scale 0` on 32 cores, alternating: 68348cc5 took 7.27, 6.99
and 7.00 s. bfb524d8, which has this fix and many others, took 7.13, 7.29 and 7.25 s. In a later comparison, four runs of 68348cc5 took 6.78 to 6.89 s, and
of d0dd0103, which also compares messages, 7.05 to 7.28 s. With `examples/city.yaml`, three runs took 1.69 to 1.79 s, and 1.70 to 1.75 s.
On another idle machine, three alternating runs of `festival` took 6.49 to 6.60 s with 68348cc5, and 6.69 to 7.09 s with 4033850f.
On a third, four runs took 7.22 to 7.70 s with 68348cc5, and 6.83 to 7.77 s with cad20544, whose log frames are linked by checksums.

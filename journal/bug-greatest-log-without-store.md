# A shard elects no leader if its greatest log has no store

**Found by** the simulation, in 1 of 3,000 new seeds with corruption. It was not reproduced on real processes.

**How it showed.** Of three replicas, the leader came back without a usable store, the second lost its disk, and the third lacked the last 74
entries. There was no leader two minutes later, although `cluster recover` had removed the lost server. Neither replica reported a reason for waiting.

**Cause.** The first replica cannot campaign without a store, and refuses the lagging one its vote. It also counts as electable, so it starts no
founding. Why it did not rebuild its store from the lagging one was not traced; its log may begin after that one's last entry.

**Still open.** No fix was tried. Two of three disks are damaged, so a continuation may lose saved steps, and must not be automatic.

**Test.** `TestAShardResumesIfItsGreatestLogHasNoStore` is expected to fail.

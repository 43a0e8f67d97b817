# New replicas copied a wrong value before a scrub had found it

**Found by** the model that wrote the scrub, as a limit.

**How it showed.** One replica had a changed value inside an intact file. Its checkpoints replaced the others, and the record was lost.

**Cause.** A transfer verified only the checksums of blocks.

**Fix.** The sender first reads every value, which checks [its own checksum](wrong-value-is-served.md). It refuses the checkpoint until it
has repaired a wrong one, for which the receiver's old store is a source. The rounds and retries of a transfer share one pass.

**Rejected.** A pass at the receiver would follow the last round, and the leader's log could move past the checkpoint meanwhile.

**Missing keys, and values of record store 3 and earlier,** have no checksum. So the sender also compares a digest of each page with every
live replica, lagging ones included, as far as both must have the same keys.

| Difference | Result |
| --- | --- |
| The sender lacks a key of a run. | It copies the key [if that has a checksum](wrong-key-of-follower-spread.md), and counts as repaired from a peer. |
| A value differs, and the receiver is a learner. | It is refused until a scrub has rebuilt the wrong replica, so no old replica is dropped. |
| A value differs, and the receiver is a voter. | The quorum may need it, so it gets the copy, and keeps its previous store in `damaged/`. |

**Wrong guess.** The first version refused every learner. But the remedy for replicas that differ without a majority is to empty one, which
then never got a copy. A shard that lacks a live voter now gets one once the scrub has reported that conflict.

**Rejected.** A check of the store against itself would find missing keys without a peer, but no wrong value.

**Limits.** A replica that is down, or silent for 2 s, is not compared, nor for a voter one that takes over 20 ms a page.
Metadata is compared only at equal log indexes.

**Cost.** Each transfer begins with one read of the whole store, on one core of each live replica. For 400 MB it took 6.2, 5.0 and 5.3 s,
at a load average of about 200 on 32 cores. A quorum that needs the receiver waits that long too. A move of replicas that differ
waits for the next scrub. Three optional fields of `ReadPage` and one of the manifest are new.

**Tests.** `TestRepair_CheckpointCopiesNoWrongValue`, `TestRepair_CheckpointCopiesNoStoreThatLacksAKey`,
`TestRepair_NewReplicaCopiesNoValueThatAnotherReplicaContradicts`, `TestRepair_VoterKeepsTheStoreThatADisputedCheckpointReplaces` and the
fault case `divergent_copy`.

A [later fix](copy-discredited-correct-replica.md) keeps a copy from discrediting or overwriting the correct replica.

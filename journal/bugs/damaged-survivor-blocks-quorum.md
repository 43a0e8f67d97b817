# One flipped bit on the only survivor made every run unreadable

**Found by.** A model tester of the storage code.

**Symptom.** Two of three disks were lost, and the third had a flipped bit in an obsolete run. The empty servers never got a
checkpoint, so every read failed, and so did the deletion of that run.

**Cause.** A damaged store refused every checkpoint. It also took a voter without any data for an intact peer, and halted after four
failed repairs to wait for a checkpoint of that peer.

**Fix.** If no intact peer is live and a repair has just failed, a voter gets the checkpoint with the damaged files marked, and with
zeros for unreadable sectors. It knows the damage from the start, so a server that returns later can still repair all replicas. It
keeps its previous store in `damaged/state-N`. A peer counts as intact only if it is recent enough to supply a checkpoint.

**Rejected.** Excising the lost range would discard records that a returning disk could supply. Learners get no damaged checkpoint,
because healing could then remove a stopped server that has the only intact copy. A [later fix](lost-record-pinned-its-shard.md)
lets such a shard move.

**Cost.** The field `accepts_damage` in the peer protocol, and the disk space of the kept store.

**Test.** `TestRepair_DamagedSurvivorRestoresTheQuorum`.

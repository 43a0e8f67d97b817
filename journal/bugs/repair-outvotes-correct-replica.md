# A replica that was repaired from a wrong peer helped to outvote the correct one

**Found by.** A model tester of the storage code, and a model that audited the tests.

**Symptom.** Server 1 had a wrong record under a valid block checksum, and server 2 had lost the file with that record. Server 2
refilled it from server 1. The next scrub rebuilt server 3, the only correct replica, and reported a healthy cluster.

**Cause.** A scrub does not count copies toward a majority, but recognized a copy only by the number of its directory. A repair in
place keeps that number.

**Fix.** Before a repair uses a page of a peer, it durably writes a random id to the file `REPAIRED` in the store. The id is part of
the identity of the store, which counts as a copy until a complete comparison has found all replicas equal. A checksum that overlaps
such a change is refused.

**Rejected.** Requiring two peers to agree on each page would stop repairs while one server is down. Log entries from a peer do not
mark the store, since every entry of a follower comes from a peer.

**Cost.** One synced file for each repair. A divergence that is found right after a repair needs an operator.

**Test.** `TestIdentifyStateMachine_ChangesAtEachRepairFromAPeer`, together with `TestCopyOfAWrongReplicaDoesNotOutvoteTheCorrectOne`.

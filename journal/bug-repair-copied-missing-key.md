# The repair of a table copies one peer's missing key

**Found by** a model tester of the operator's tools.

**How it showed.** Server 1 lacked one key, server 2 had a flipped bit in the table with that key, and server 3 was intact. Server 2 repaired its table
from server 1, and then lacked the key too. With a message's key, both omitted that message in 12 of 12 reads each. `cluster scrub` called server 3 corrupt,
and after that server was emptied, the cluster was healthy without the key. Without the flipped bit, the scrub rebuilt server 1.

**Cause.** A repair takes the first peer's page as complete, and replicas are compared only [before a checkpoint](bug-checkpoint-copied-wrong-value.md).

**Still open.** A fix must compare the repaired range with all live peers. None was tried.

**Test.** `TestRepair_RestoresARecordThatOnlyTheSecondPeerHas` is expected to fail. With the peers in the other order, its assertion passes.

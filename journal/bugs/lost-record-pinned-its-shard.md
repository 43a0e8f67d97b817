# A lost record pinned its shard, and took records that a replica still had with it

**Found by** a model tester of the [fix for a damaged survivor](damaged-survivor-blocks-quorum.md), and as a limit of that fix.

**How it showed.** The only current replica had a corrupt file, and its checkpoint replaced a lagging store that had those records.
They got 503. Separately, a shard with a record that no replica could read never replaced a disk or finished a decommission.

| Cause | Fix |
| --- | --- |
| The repair of a blob file discarded its batch at the first value that no replica had, and stopped. | It keeps every value that any replica supplies, and continues. |
| If no replica could read a value, the repair asked for no later one of that run, so other damage in the file stayed. | An exponential search finds the next value that some replica can read (`TestRepair_ContinuesAfterAValueThatNoReplicaCanRead`). The rest of the run is skipped only after over 512 KiB of lost values. |
| Nothing read a replaced store, so one failed request to it lost its records. | The stores in `damaged/state-N` are sources of each repair, if the log's history has their last entry. |

A table is still repaired whole or not at all. So a damaged replica may have the only copy of a record, and keeps its files when it is removed.
`TestRepair_ContinuesAfterATableBlockThatNoReplicaCanRead` is expected to fail.

**Rejected.** Healing around a voter that is down would remove the replica that may have the record.

**Failed attempt.** Learners were given damaged checkpoints, and promoted, once every voter had lost its disk or failed four repairs. A model
tester of the fixes then lost a record that two replicas could read. A repair stops at the lost record of a blob file, so later damage counted
as unrepairable, and each replaced disk copied the leader's. That was worse than a shard that cannot move, so it was undone.

**Still open.** A shard with a lost record cannot move, as `TestRepair_ShardWithALostRecordReplacesADisk` shows.
If a whole table is lost and a lagging replica has a part of it, that part remains only in `damaged/`. Pebble cannot excise a
part of a table that it cannot read. `TestRepair_LostTableIsRefilledAsFarAsALaggingReplicaHasIt` shows it.

| Attempt at the lost table | Result |
| --- | --- |
| Excise only the keys below the first lost one, and ingest their replacements | The excision opens the table to bound its remainder, and fails. |
| Write those keys over a range deletion, in a newer table | All 1,750 keys were written, and every read of them still failed. An iterator opens each table that overlaps its bounds, even under a range deletion. |
| Excise the whole table, and mark the lost keys (on paper) | Each reader would have to check the marks. One that did not would take a lost record or message for an absent one. |
| Let the lagging replica refuse the damaged checkpoint (on paper) | The shard would have no quorum, so every record would get 503, and the run could not be deleted. |

Not tried: writing a file under the table's name that has the recovered keys and then an invalid block. It would have to match the sequence numbers
and size in the manifest, and any block that Pebble has cached.

**Cost.** The readable values of a damaged blob file are on the disk twice.

**Test.** `TestRepair_DamagedCheckpointLosesNoRecordOfTheReplicaThatItReplaces`.

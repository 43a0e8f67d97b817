# New replicas copied a wrong value before a scrub had found it

**Found by** the model that wrote the scrub, as a limit.

**How it showed.** One replica had a changed value inside an intact file. Its checkpoints replaced the others, and the record was lost.

**Cause.** A transfer verified only the checksums of blocks.

**Fix.** The sender first reads every value, which checks [its own checksum](bug-wrong-value-is-served.md). It refuses the checkpoint until it
has repaired a wrong one, for which the receiver's old store is a source. The rounds and retries of a transfer share one pass.

**Rejected.** A pass at the receiver would follow the last round, and the leader's log could move past the checkpoint meanwhile.

**Still open.** Values of record store 3 and earlier, and missing keys, have no checksum. Only a scrub finds them.

**Cost.** Each transfer begins with one read of the whole store, on one core of the sender. That time was not measured.

**Test.** `TestRepair_CheckpointCopiesNoWrongValue`.

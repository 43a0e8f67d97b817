# Flips in different tables of the message index were never repaired

**Found by.** A model tester of the storage code.

**Symptom.** One server had a flipped bit in the index table of the older steps, and two in that of the newer steps. Every record was
readable, but all three logged `cannot repair the replica yet` without end, and the run saved no further step.

**Cause.** Each flush of the index spans all recipients of a period, so its tables overlap. A merged iterator fails over the whole span
of a damaged block of any table, so no replica could supply that span.

**Fix.** If no replica can supply a page of the index or of the summaries, the repair computes it from the records, which it takes from
any replica.

**Cost.** Such a repair reads the records of a period once for each 16 to 32 MiB of index, and the replica applies nothing meanwhile.

**Tests.** `TestRepair_DerivesTheMessageIndexAndSummariesThatNoReplicaCanRead` and
`TestReplicasRepairFlipsInDifferentTablesOfTheMessageIndex`.

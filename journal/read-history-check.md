# One check of the history behind every read

**Problem.** After a rollback, reads above the shards' common step are refused, because the shards' lineages disagree. A read fetched its records first and the
lineages afterwards. A rewind between the two discarded the records and made the lineages agree, so the read returned discarded steps, and a snapshot could join two
histories. Sixteen readers that ran during one `outstep rewind` showed it on real processes. Message reads compared no lineages at all.

**Options.**

| Option | Result |
| --- | --- |
| Read the lineages first | A rollback between the two reads is missed instead. |
| Require each replica's rewind generation to equal the catalog's | The catalog and the shards apply a rewind separately, and an interrupted rewind leaves them different until the next one. The steps below the common step would be unreadable meanwhile. |
| Look the run up again after each read | A second quorum read for every lookup, and it misses a rewind whose catalog entry was already there. |
| **Tie the data to the lineage that vouches for it** | Chosen. No further message. |

**Rule.** Every batch, message list and lineage reading carries the replica's **opening**: its generation, reopening number and rewind generation, 0 included.
`checkServedData` accepts data only if the lineages agree, and the lineage of the data's shard has passed through the data's opening without a later rewind.
Point reads, scans and message reads all end in that function. A read in several parts, such as an inbox or a scan that changes replicas, passes all its openings.

A point read had taken its opening after the record, so a rewind in between labelled an old record as new. The replica now reads the rewind generation before
and after, and refuses if they differ.

**Cost.** A read that overlaps a rewind gets 503 even below the common step. With one shard, a read whose replica fails between the data and the lineage now asks
the quorum, which the lookup of the run needs anyway.

**Tests.** `TestNoReadReturnsWhatAnOverlappingRewindDiscards`.

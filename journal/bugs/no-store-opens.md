# A shard stays down if the store of every replica fails to open

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** After the manifest and its copy were removed on all three replicas, no record was served, although all tables and
logs were intact.

**Cause.** A store that cannot open waits for a copy from a peer, and supplies nothing to its peers.

**Still open.** Two sources for a new store were tried, on replicas with 33 steps of 50 agents.

| Source | Result |
| --- | --- |
| The tables, ingested into an empty store | Pebble refused the table with the records, because it refers to blob files. Half of its 1,650 values were there. A table names a blob file by an index into a list that only the manifest has. |
| The log, replayed from its start | After one ordinary restart it had only the last 5 of 39 entries. A replay would make the test pass, but help only a shard that has never flushed its store while running, so it was not built. |

A rebuild that guessed the blob files would still not be safe. Only the manifest tells which tables are obsolete, which parts of them a repair has
excised, and whether one is missing. The store could then serve discarded records, or omit messages, with no intact replica to compare it with.

**Test.** `TestShardServesItsRecordsAfterEveryManifestIsLost` is expected to fail.

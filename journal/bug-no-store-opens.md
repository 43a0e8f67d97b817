# A shard stays down if the store of every replica fails to open

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** After the manifest and its copy were removed on all three replicas, no record was served, although all tables and
logs were intact.

**Cause.** A store that cannot open waits for a copy from a peer, and supplies nothing to its peers.

**Still open.** A fix must rebuild a manifest from the tables. None was tried.

**Test.** `TestShardServesItsRecordsAfterEveryManifestIsLost` is expected to fail.

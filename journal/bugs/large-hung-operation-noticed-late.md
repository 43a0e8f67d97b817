# A hung large file operation is noticed late

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** If only a directory removal or a large sync hangs, the server keeps its leadership for up to a minute.

**Cause.** [The detection](../hung-disks.md) gives large operations more time, so that a healthy disk does not look hung.

**Fix.** A directory is removed and timed file by file. A sync cannot be divided, and still gets 1 s for each 8 MiB.

**Test.** `TestTimedFS_ReportsAHungRemovalWithinSeconds`.
`TestTimedFS_ReportsAHungSyncOfALargeFileWithinSeconds` is expected to fail.

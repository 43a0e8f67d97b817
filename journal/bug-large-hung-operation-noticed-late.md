# A hung large file operation is noticed late

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** If only a directory removal or a large sync hangs, the server keeps its leadership for up to a minute.

**Cause.** [The detection](hung-disks.md) gives large operations more time, so that a healthy disk does not look hung.

**Still open.** A removal could be timed file by file, but one large sync cannot be divided. No fix was tried.

**Test.** `TestTimedFS_ReportsAHungRemovalWithinSeconds` is expected to fail.

# A hung disk keeps a server from exiting, and a hung large operation is noticed late

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** A server with a frozen file system still runs after SIGTERM. If only a directory removal or a large sync hangs, the
server keeps its leadership for up to a minute.

**Cause.** The shutdown closes the stores, which writes. [The detection](hung-disks.md) gives large operations more time, so that
a healthy disk does not look hung.

**Still open.** A timeout on the shutdown would pass the test, but not help on a real frozen file system, where the kernel keeps a
process until its blocked writes return. No fix was tried.

**Tests.** `TestServerWithAFrozenFileSystemExitsAfterSIGTERM` and `TestTimedFS_ReportsAHungRemovalWithinSeconds` are expected to
fail.

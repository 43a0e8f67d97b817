# A restore that did not fit filled the disks and stopped the servers

**Found by** two model testers, of the storage code and of the operator's tools.

**How it showed.** A 400 MB backup was restored into volumes of 400 MB. Two or three servers exited with `no space left on device`, and again
at every start, so the other runs were unreadable too.

**Cause.** The disk reserve only paused active runs. Nothing that staged a restore, a submission or a fork read the free space.

**Fix.** Every staged batch is compared with the latest measurement of its shard's disks, and the upload ends with a refusal that names the
server and its space. The reserve alone is too little: the measurement is over a second old, the memtables are not in it, and dropping the
run flushes them. So a disk also needs twice the bytes of all current uploads, up to 1 GiB. Above 4 MiB, one short disk is enough for a
refusal, so that an upload does not stop a minority either.

**A cluster that is already full** does not recover by itself. Its logs hold up to four unflushed memtables, which must be applied and flushed
before a coordinator can drop the run, and one server cannot know that the upload was never committed. The logs are the larger part of such a
small disk, about 280 of 460 MiB. Moving them to another disk until the run is dropped brought back three servers that the previous release
had filled, with an identical export of the other run. docs/operations/resources.md has the steps.

**Cost.** A large upload needs 2 GiB to remain free, and a new run is refused where it used to be created and paused. After a failover,
staging waits for the first measurement, for at most 0.5 s.

**Test.** `TestStagingStopsWhileEveryDiskCanStillFlushIt`.

**Still open.** A server whose disk is already full cannot start in place. `TestServerStartsOnAFullDisk` is expected to fail.

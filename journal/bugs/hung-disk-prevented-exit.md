# A server whose disk hung never exited

**Found by** the model that wrote the [detection of hung disks](../hung-disks.md).

**How it showed.** After SIGTERM, the process ran until the disk answered.

**Cause.** A stop waited for every goroutine and then flushed the stores, without a bound.

**Fix.** The disk's timer now runs until the end. Once an operation of a stopping server is 10 s overdue, the server exits with status 1.
That is a crash, which loses nothing. The bound is 2 s only if the disk was already reported as hung, or it would fail ordinary stops on a
saturated disk.

**Limit.** A thread in an uninterruptible system call, as under `fsfreeze`, survives even SIGKILL. The kernel reaps the process only after it returns.
A decommissioned server first records its removal on that disk, so it needs the signal too.

**Tests.** `TestHost_StopsAlthoughItsDiskHangs` and `TestServerWithAFrozenFileSystemExitsAfterSIGTERM`.

**A related test was wrong.** That of a stalled log read turned the disk's timer back, and then asserted that the leader stays for 2 s,
which the product does not promise. It now runs the real timer in virtual time. Commits and read barriers must take under 100 ms in the
same term during the first 800 ms, and the lagging follower must catch up within 3 s although the read never returns.

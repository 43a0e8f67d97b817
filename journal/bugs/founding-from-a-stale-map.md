# A stale server and two empty disks founded an old history

**Found by** a model tester of the operator's procedures.

**How it showed.** A shard was healed from servers 1, 2 and 3 to 2, 4 and 5, one failure at a time. When 3 and the emptied 1 and 2
then started before the others, they continued from the old log of 3. 606 of 642 served records changed, and 4 and 5 exited as diverged.

**Cause.** A founding waited for a silent server only if the local map showed the shard as moving. The empty servers had taken the map of
the stale one, which showed no move.

**Fix.** Every server that is not removed counts as a possible holder until it reports that it has no replica. So does an id that only
some server's `--peers` names, until it answers without a map; `cluster recover` accepts such an id. No existing shard is founded in a
server's first 750 ms, in which running servers that it has never heard of can reach it. `cluster status` names the awaited servers and
the remedies.

**What remains.** The holders may all be stopped, and unknown to every map, command line and running worker of the others. Those then
see exactly what they would after the loss of two disks in a cluster of three.

**Rejected.** An operator's confirmation of every founding would also cover a stopped server that no map or command line names. It would
end the documented restart on copied directories and on replaced disks, and the operator would have no more evidence than the servers.

**Cost.** After the loss or copy of a majority, a stopped spare must be started or removed too, and the shard resumes up to 1 s later.

**Tests.** `TestMembership_StaleServerAndEmptyDisksWaitForTheOthers` and the random fault `stale servers alone` in the simulation, and
`placement/holders_test.go`.

`TestStaleServerAndEmptyDisksContinueNoOldHistory` covers the case that remained until the [majority rule](../init-and-recover.md).

## The stale founding stopped the running group

Another model tester booted those three servers 3 s before their network. They founded the old history, and the running servers then
exited as diverged, because the later epoch always won. Now a replica yields if the peer has a committed configuration from beyond
the founder's log, with a quorum on nodes outside the founding. It sets its branch aside if that has no run or step, and otherwise exits
and keeps it. The old history is still served until the two groups meet.

Comparing the two current configurations was rejected: reverted disks of long-replaced members could then stop a valid epoch. Test:
`TestAFoundingThatMissedAMovedGroupYieldsToIt`.

The same tester noted that the `--peers` of an empty server outside the map were ignored, because its reports are refused. They now
count while it keeps dialing. Test: `TestAFoundingWaitsForAServerThatOnlyAnEmptyOutsiderNames`.

# A leftover process of a larger cluster prevented 404 for good

**Found by** a model tester of the [fix for emptied founders](emptied-founders-denied-saved-records.md). It is fixed only in part.

**How it showed.** Five servers were replaced by three on empty disks. One old worker then connected, and from then on every HTTP request for
an unknown run got 503, also after restarts. `cluster decommission` refused the ids that the 503 named, because they were no members.

**Cause.** The servers store the ids that such a process names, since they may be the emptied founders of its cluster.

**No automatic fix exists.** In both cases the servers have the same disks and command lines, and get the same messages. They differ only in
whether the operator has abandoned the missing servers. Any rule that returns to 404 in one case denies a saved run in the other.

| Rejected | Why |
| --- | --- |
| Evidence that expires, or that a restart clears | A partition can last longer. That was the earlier bug. |
| A submission clears it | A client that reaches a second cluster submits to it too. |
| 503 only for the runs that the process knows | A worker knows only those that it has worked on. |

**Fix.** The operator can say so in one command, which the 503 names. `cluster decommission` accepts those ids, and enters them in the map as
removed. That holds after restarts, and while the leftover process still runs.

**Cost.** The ids cannot be added later.

**Tests.** `TestDecommissionOfEarlierServersDismissesALeftoverWorker`. `TestALeftoverWorkerOfALargerClusterLeavesNoEvidence` is expected to fail.

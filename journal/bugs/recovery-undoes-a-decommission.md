# A recovery undid a decommission that no survivor had heard of

**Found by** the simulation; see [the exemptions](../oracle-exemptions.md). It is fixed only in part.

**How it showed.** Servers 3 to 5 were down while 1 and 2 removed 4. Then 1 and 2 were lost, 3 to 5 started, and a recovery gave 4 a replica.

**Cause.** A removal needed only a quorum of shard 0, which can be a minority of the servers.

**Fix.** A server is removed only once it, or most of the remaining servers, know that it is drained. So the loss of a minority of those
undoes no removal. For a greater loss, a connecting worker names the removed addresses that it remembers, and the recovery is refused until
such a server is named as lost.

**What remains.** Every server that knew is lost, no worker that knew reconnects, and the removed server is started again. The survivors'
disks and messages then equal those of an execution without the decommission, in which that server must be used.

**Rejected.** Only a removal that waits for every other server would cover that. Of two dead servers, neither could then be decommissioned
alone, although the manual promises it.

**Cost.** While half of the remaining servers are down, the decommission of a dead one waits, unless they are decommissioned too. After a
deliberate restore of older directories, a recovery that needs a removed server also needs a stop of the workers.

**Tests.** `TestCore_RecoverCluster_KeepsARemovalAfterTheLossOfAMinorityOfTheServers`, `TestCore_RecoverCluster_RefusesAServerWhoseRemovalAWorkerRemembers`.
`TestCore_RecoverCluster_KeepsADecommissionThatTheSurvivorsMissed` shows what remains, and is expected to fail.

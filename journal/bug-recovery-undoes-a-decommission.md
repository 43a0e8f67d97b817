# A recovery undoes a decommission that no survivor has heard of

**Found by** the simulation; see [the exemptions](oracle-exemptions.md). It is open.

**How it shows.** Servers 3 to 5 are down while 1 and 2 remove 4. Then 1 and 2 are lost, 3 to 5 start, and a recovery gives 4 a replica.

**Why no recovery can avoid it.** The survivors' disks and messages equal those of an execution without the decommission, in which 4 must
be used. The removal is lost like every other entry that only the lost majority held.

**Rejected.** A removal could wait until every other server has stored it. Then any dead server would block every decommission, also that
of a second dead one, although the manual promises it. An acknowledged decommission that is still in progress would be lost anyway.

**Narrowed.** A removed server must have been started again for this. The recovery's refusal used to advise that, and now also says to
name a removed server as lost.

**Test.** `TestCore_RecoverCluster_KeepsADecommissionThatTheSurvivorsMissed` is expected to fail.

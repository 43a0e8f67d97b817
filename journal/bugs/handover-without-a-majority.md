# A leader handed over, again and again, to a replica without a majority

**Found by** a model tester of recorded histories. Release 68348cc5 shows it too.

**How it showed.** Of five servers with five replicas, only one had links to the others. Every 3 s it handed each shard to its preferred leader, which could not
win. With five shards there were 28 handovers and 8.7 s of stalls in 25 s.

**Cause.** The choice of a successor did not ask whether that replica reaches a majority.

**Fix.** A replica offers to campaign only while it hears a majority of the voters. That applies to every reason for a handover. The tester's script then showed no
handover and no stall in 25 s.

**One-way links.** That fix missed a replica that hears peers which no longer hear it. Each status now says whether its sender hears the recipient,
and only those peers count.

**Tests.** `TestLeaderDoesNotHandOverToAPreferredReplicaThatReachesNoQuorum` and `TestLeaderDoesNotHandOverToAPreferredReplicaThatNoQuorumHears`.

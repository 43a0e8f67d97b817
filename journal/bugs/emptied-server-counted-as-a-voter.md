# An emptied server counted as a voter, so the status was healthy without redundancy

**Found by** a model tester of the operator's procedures.

**How it showed.** A server's disk was replaced while its replica was moving away. `cluster status` said that the cluster survives one
more failure, and the reboot of another server stopped the run.

**Cause.** The emptied server gets no replica of a shard that is leaving it, so it never told the Raft group of its new disk. The status
counted every voter whose server was ready, and a server's readiness ignores replicas that are moving.

**Fix.** A route omits a voter whose server reports no replica of the shard, which corrects the planner's view too. The status also
omits a voter whose own replica is not ready, such as an outgoing one that is far behind.

**Cost.** One field in a server's report.

**Tests.** `TestAServerWithoutTheReplicaIsNoVoter` and `TestAnOutgoingVoterCountsOnlyIfItsReplicaIsReady`.

# A partition between the majorities of two shards stopped the run

**Found by** a model checker of the promises. [An earlier entry](cluster-identity.md#majorities-on-both-sides-of-a-partition) declined to fix it.

**How it showed.** With three replicas on five servers, every shard had a leader and the workers reached all of them, but no step was saved.

**Cause.** The coordinator opens the feeds and proposals of every shard, and only servers relayed them.

**Fix.** A worker that sees a leader which the coordinator's table lacks offers, after 1 s, to carry one TCP connection to it. The
coordinator dials an ordinary peer connection through those bytes, follows that server's routes, and adds it to the paths that it
searches. So no method needs code of its own, and TLS and the token apply end to end. One worker carries each tunnel, and another takes
over if it is silent for 1.5 s.

**Rejected.** Using the tunnel for all traffic would be less code, but quorums would depend on a worker, and the health would hide the partition.

**Cost.** During such a partition, every worker makes one offer a second for each missing leader, and one carries that leader's feeds.

**What remains.** The worker must reach both servers directly.

**Tests.** `TestRunAdvancesWhileTheMajoritiesOfTwoShardsArePartitioned`, `TestACallReachesAPartitionedLeaderThroughAWorker`, and the fault
cases `majorities_on_both_sides`, which now requires progress, and `paused_tunnel_workers`.

`TestRunAdvancesBetweenTwoMajoritiesIfTheWorkerNeedsARelay` shows what remains, and is expected to fail.

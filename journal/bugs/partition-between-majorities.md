# A partition between the majorities of two shards stopped the run

**Found by** a model checker of the promises. [An earlier entry](../cluster-identity.md#majorities-on-both-sides-of-a-partition) declined to fix it.

**How it showed.** With three replicas on five servers, every shard had a leader and the workers reached all of them, but no step was saved.

**Cause.** The coordinator opens the feeds and proposals of every shard, and only servers relayed them.

**Fix.** A worker that sees a leader which the coordinator's table lacks offers, after 1 s, to carry one TCP connection to it. The
coordinator dials an ordinary peer connection through those bytes, follows that server's routes, and adds it to the paths that it
searches. So no method needs code of its own, and TLS and the token apply end to end. One worker carries each tunnel, and another takes
over if it is silent for 1.5 s.

**Rejected.** Using the tunnel for all traffic would be less code, but quorums would depend on a worker, and the health would hide the partition.

**Cost.** During such a partition, every worker makes one offer a second for each missing leader, and one carries that leader's feeds.

**Tests.** `TestRunAdvancesWhileTheMajoritiesOfTwoShardsArePartitioned`, `TestACallReachesAPartitionedLeaderThroughAWorker`, and the fault
cases `majorities_on_both_sides`, which now requires progress, and `paused_tunnel_workers`.

## A worker that needs a relay

At first the worker had to reach both leaders directly. Either end of a tunnel may now be any server that knows that leader, and relays to it.
That alone did not help, since the worker kept an unreachable leader's last table for 12 s. It now requests all tables again before an offer,
unless another worker has the tunnel, and when a path first needs a relay.

Tests: `TestRunAdvancesBetweenTwoMajoritiesIfTheWorkerNeedsARelay` and `TestRunAdvancesBetweenTwoMajoritiesIfTheWorkerNeedsARelayToTheCoordinator`.

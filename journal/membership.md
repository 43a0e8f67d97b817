# Membership and placement

## Problem

Placement was a formula over the ids in `--peers`, with three replicas. With five servers and five shards, each of the ten pairs of
servers held a majority of some shard, so more servers meant more ways to stop a run. A dead server's shards stayed one failure from an
outage, and the set of servers could never change. This entry covers the cluster; [raft-membership.md](raft-membership.md) covers one shard.

## Where the map lives

| Option | Result |
| --- | --- |
| Only in shard 0 | Not built. A restarted server needs the map to find shard 0, which moves. And shard 0 can be restored while the other shards are not, which would forget the servers that hold them. |
| A separate Raft group on all servers | Not built. It has the same two problems, and needs a majority of all servers, which six servers that lose three do not have. |
| **Committed by shard 0, carried in the reports that servers already exchange, cached in `NODE`** | Chosen. The greatest version wins, and the leader of shard 0 builds on the greatest that it has heard of. |

Gossip is acceptable because the map decides nothing about safety. It names desired nodes, and each Raft group gets there by committed
changes. The first draft deleted a replica when the map and a leader's report agreed that it had left. Both can be stale, so deletion now
follows only the replica's own confirmation from a quorum.

An intact `NODE` file from another cluster could carry a higher version, so maps have a cluster id. It is the id of shard 0's group rather
than a fresh random number, which a restore to before the first map would draw again.

## One command line for every start

| Hazard | Answer |
| --- | --- |
| Five servers of the first release have three replicas, and an empty one would default to five. | Without `--replicas` the count is unknown until a peer's map arrives. The default applies only when a cluster is created. |
| Two servers create different first maps, as when a zone label changes between two reports. | Only the lowest id creates one. |
| `--peers` names only retired servers. | Members dial every server in the map, and a report from an unknown sender is accepted if its map lists both. |
| The first three of six servers all lose their disks, and still list only each other. | Creation waits 750 ms, longer than a peer's reconnect backoff. `outstep run` skips that. A partition defeats it. |
| A restore returns a shard to members that have since deleted their replicas. | Such a node creates an empty replica while the shard has no leader, so that it can answer. |

Joining takes a command. Admitting any server that has the token was not built: a mistyped `--id` on a replacement would add a server
and start moving data.

## Healing

The delay is one minute. Five would avoid most copies after a reboot, but leave three replicas one failure from an outage for five times as
long. A server that returns before its replacement votes cancels the move, so the short delay costs only a throttled, abandoned copy.

Downtime is counted in update ticks, by every server, and only while shard 0 has a leader. Counting on the leader alone would start again
with each failover, and wall time would make a server that was itself paused or cut off blame all the others.

## Balancing

One cost orders all moves: pairs of a shard's replicas in one zone, then the sum of squared replica counts. A voluntary move must lower it,
so balancing ends. Copies needed for 12 shards to grow from three servers to six and then retire the first three, where 36 is the minimum
(`TestPlanner_GrowsAndRetiresWithTheFewestCopies`):

| Rule | Copies |
| --- | --- |
| Each shard in turn makes its best move. | 37 |
| The same, without balancing during a drain | 37 |
| **That, but always the best move of any shard** | 36 |

Each shard's leader leaves last, so the coordinator moved once in that test. Healing is greedy shard by shard: in the run of three losses
below it overloaded one server, and one balancing move followed.

## A lost majority

The command cannot commit anything, so it raises a counter that outranks the map's version. Groups treat removed servers as having
answered, and the procedure for restored disks does the rest. Continuing on a single survivor, as etcd can, was dropped, because a step
would then count as saved on one disk.

## Budgets

Raft's limits and the clients' share of file descriptors are divided again at each change. The shard service's semaphores cannot be resized,
so each has the whole budget, and a byte is charged once for each local replica. Pebble's memtables cannot be resized either. A new server
therefore sizes its first replica by its even share of the cluster and not by its current count of one.

The coordinator and the shard service hold a handle that forwards to whichever replica exists. An absent replica looks like one that is
catching up, which they already handled.

## Local runs

Real processes on one loaded machine, with data in memory-backed files: 6 shards, 3 replicas, 1,000 agents, 200 slots, 100 ms calls, a
nondeterministic model, and workers that were given only the first three servers. One run each, checked by `test/faults/cmd/observe`.
The load is far below half of the capacity, so these show continuity and not the cost of a move.

| Scenario | Output | Saved steps a second, by 5 s after the first | Longest pause in saving | Repeated calls |
| --- | --- | --- | --- | --- |
| Six servers, three killed 8 s apart, `--healing-delay 3s` | 4 KB | 1,509 to 1,724 | 0.28 s | 0 of 57,471 |
| Three servers, three added, the first three retired | 4 KB | 1,549 to 1,740 | 0.17 s | 0 of 59,399 |
| The same, with 18 checkpoint copies | 24 KB | 1,621 to 1,686 | 0.38 s | 0 of 57,341 |

In the last run a new server's `/readyz` failed five times, for 4 to 67 ms.

## Wrong guesses

- That short tests cover a budget. The first version charged the multiplied size and released the plain one. The tests of the package
  passed, and the first real run stopped saving after 25 s, just as its third server was killed, which made it look like a fault of routing.
- That servers without a map may stop each other for different `--peers`. Three that are added together legitimately differ, and one of
  them exited in one run of three. Their refusals now count only when repeated, and a server that waits to be added refuses none.
- That a majority of the map's servers is correctly configured. Four with the default `--shards`, added to three, stopped all three within a second.
  A server's refusal now counts only once its settings have matched.
- That a route with a leader proves a quorum, and that the map names every node that may vote. The simulation found a recovery that
  skipped a shard, and the removal of a server that voted as the target of a canceled move.

## On separate machines

Servers had 8 cores and 6 shards. Three of them saved 80,000 steps/s at most, and the load was about half of that: a checked run of 2,000
agents with a nondeterministic model, beside an unchecked run on stubs. No promise was violated and no checked call repeated in any row.
Rates are those of the larger run in intervals of 10 s, relative to the time before the first change.

| Change | Longest pause, s | Worst interval | Afterwards |
| --- | --- | --- | --- |
| Six servers lose three machines, 35 s apart | 1.18 | 90% | 102% |
| Three grow to six, and the first three retire | 1.06 | 94% | 102% |
| The same on other machines | 1.67 | 71% | 87% |
| Those machines, with 80 ms calls instead of 300 ms | 0.99 | 85% | 88% |

The lasting loss in the last two rows looked like traffic relayed through retired servers. Those had exited. But the hosts of two of the new
servers withheld 13% and 20% of their CPU time, and the coordinator's loop was about 80% busy on one of them.

A destroyed machine is silent, so its loss costs the 1 s election timeout. That alone is a tenth of an interval: the checked run fell to 89%
in those three. Moving a replica also ends the standby streams that read it, so a standby was rebuilt up to three times in one change.

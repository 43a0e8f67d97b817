# Telling two clusters apart

## Problem

Servers 1 to 3 create a cluster, and others are added. The first three still have only each other in `--peers`. If they restart on empty
disks while the others cannot reach them, they see exactly what they saw at their first start, and create a second cluster. A review of the
second release found what followed. The workers moved to it, and it answered 404 for saved records. With five servers, its three refusals made
the two intact servers exit. With seven, intact servers passed its 404s on, because only Raft streams carried the cluster id. Retired servers
that were restarted empty created such a cluster too, and needed no partition.

## Preventing the second cluster

None of these was built.

| Option | Why not |
| --- | --- |
| An explicit `init` command or flag | Every documented deployment uses one command line for all starts. A flag would stay in the unit file. |
| A longer wait before creating a cluster | A partition can last longer, and every first start pays. |
| Workers tell empty servers that their cluster exists | Forgotten workers would block the deliberate creation of a smaller cluster. |

So the second cluster can come to exist, and the design makes it harmless and temporary.

## One check

Every gRPC call names its cluster in a header, and the interceptor that checks the token compares it. A new method needs no code for that,
and a relay is checked at both hops. The HTTP API applies the same function to an optional header. Reports, removal notices and a worker's
stream of routing tables name no cluster, since they are how a process finds out.

The id used to be shard 0's group id, known only from the first committed map. Until then a new cluster matched any other, so an uplink that
returned in that moment joined the replicas of two clusters. The creator now draws the id with the first map. The price is that it can crash
before saving a map that a peer has saved, and draw again. That peer has no shard yet, so it drops its map. Existing clusters keep their id,
and those of the first release still take the group id, on which their replicas already agree.

## Which cluster is older

| Evidence | Flaw |
| --- | --- |
| Creation time | A machine that has lost its disk may have lost its clock. |
| Map version, or number of servers | The second cluster can be changed and grown too. |
| "It lists my servers, and I do not list the sender" | The first design. After 1 to 3 have returned, a server that was added to the second cluster says the same about the real one. |
| **That, but only a directory that was empty when its cluster was created accepts it** | Chosen. Such a server can have joined the other cluster only with an earlier directory. |

The other servers of the newer cluster follow the founders' reports. Directories of earlier releases have no founder flag, so an upgrade never
makes an existing cluster stop. The older cluster must have a running server that never joined the newer one, or a single member started on an
obsolete directory would stop the rest.

The evidence expires after 10 s. A permanent mark would let a forgotten server of a deliberately replaced cluster disable its successor by
booting once. In exchange, a second cluster that holds a run serves again during a new partition.

At first any such server was enough. But one that is left over from an abandoned cluster gives the same evidence. In `leftover_server`, three
servers start on empty volumes, a fourth is added, and the three return to their own volumes. The fourth, alone, stopped their run. So a cluster
in which no shard has a leader now supersedes only one without a run, and takes no worker. The price: if the original cluster has lost the
majority of every shard and the second one holds a run, the second keeps answering 404 for the original's runs. A server without a
replica cannot tell alone, so it also stays while one of its peers runs in neither cluster.

A server rejoins only if none of its replicas, and none of those of the peers that it hears, stores a run. It renames its shard directories
anyway, because a run could be in a log that it has not applied. It then restarts within its process. A first version only refused the maps of
peers with direct evidence. Reading the simulation's scenario, in which links return one by one, showed that a server could join the second
cluster again through a peer that had only indirect evidence, and lose its founder flag. The process now refuses the id that it left.

The exit after refusals by a majority now needs a repeated refusal and no known leader of shard 0. That also covers emptied servers that have
lost their token or `--shards`. A misconfigured server takes 2 s longer to exit.

## Removed servers

Nothing used to contact a removed server, so one that knew no current member was never told. The running member with the lowest id now keeps
sending its report to those addresses. They may have new owners, so the call carries an HMAC of the node id instead of the token, which only a
server with that id accepts, and only for this method. The cost is that a new cluster cannot have the id, address and token of a removed server
while the old cluster runs.

## Workers and commands

A process keeps its cluster, with two exceptions, in both of which the other cluster has had all of its addresses. Its own cluster is gone,
as after a deliberate recreation. Or the other cluster also runs elsewhere, and so is the older one. Following any cluster once the own one is
unreachable was rejected: a worker on the wrong side of the partition would offer its paid results to servers that do not know the run.

A new process takes the older cluster, or else the one with more answers. A command waits up to 250 ms after the first answer for the others.
A process that reaches only the second cluster cannot know, and neither can a request without the header.

## Putting newer directories back

With three of five servers rolled back, a shard with one current replica founds a new epoch from that replica's log. If it lagged by even one
entry, the newer directories had committed something else at the index of the founding, and exited when they were put back. A fault case with a
lagging server reproduced that in 6 of 6 runs.

| Rule | Flaw |
| --- | --- |
| The later epoch wins, and the returned directories are rebuilt | It discards the steps for which the operator put them back. |
| The branch that has a quorum wins | Copies do not vote, and hours of steps on the new branch could lose to two old disks. |
| **The new branch yields if it has stored no run or step** | Chosen. It needs one more index in the replica's state. |

If both branches have steps, the servers still stop and the operator chooses. The simulation does not enable this rule, since its oracle
forbids replacing any applied entry. Scripted consensus tests and three real-process cases cover it.

## Majorities on both sides of a partition

With three replicas on five servers, a partition can leave shard 0's majority on one side and another shard's on the other. Only workers
then connect the two. To make progress, they would have to carry the coordinator's feeds, proposals and routes. That needs reverse streams
through every worker, and puts the scheduling of a whole shard on a process that is allowed to crash or stall at any time. Moving the
coordinator does not help, because neither side has every shard, and healing cannot, because each side lacks a quorum for the other's shards.

It was not built. Promise 5 states the limit, and a fault case checks that the run continues afterwards. With as many replicas as servers,
which is the default for three and five, all majorities are on one side.

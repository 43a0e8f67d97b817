# Creating and recovering a cluster only on command

## Problem

Two of three servers restarted before their volumes were mounted. The shard continued from the third, lagging replica within 5 s, replaced
every served record and reported `healthy`. The intact servers exited when their volumes returned. Emptied servers likewise created a
[second cluster](cluster-identity.md). No server can tell a first start or a lost disk from one that will return, and each rule that guessed
had needed another to undo it.

## Creating a cluster

`cluster init` goes to the server with the lowest id, which saves the first map before any peer sees it. Publishing first had needed a rule
for a map that its creator lost in a crash. The reply waits up to 3 s until every server knows that each shard exists, because a server
without that knowledge would let empty peers create the shards again.

An empty server joins any cluster that lists it and reaches it, so `init` reports a predecessor whose servers still run. Making it wait for
a cluster with a leader would let `init` replace such a predecessor. But emptied servers of a cluster that has lost its majority look the
same, and a repeated `init` would then create a second cluster beside the only copies. That was rejected without a trial. An empty server
does ignore removal notices, so a new cluster can reuse a removed server's id and address.

## Which shards continue by themselves

| Rule | Why not, or cost |
| --- | --- |
| Only a majority of unchanged Raft ids | A moved directory takes a new id, so every move, and every crash during a recovery, would need the command. |
| A majority of logs that are not empty | It counts a log that has lost its end, an old copy, and a disk that took part in one earlier attempt. |
| Half of the voters, which meets every quorum | With four voters, the two others can be a quorum of the next configuration. |
| **A majority of voters whose id a present log lists** | One more field in the log's state, which is empty in normal operation. |

A log keeps its retired ids with their last sequence numbers, and drops them when it finds a lost write. A peer's watermark then exposes an
old copy, which was not possible once the copy had a new id. A worker's commit has the same effect. So a deliberate restore of older copies
can need the command too, if a server or worker remembers later steps.

Block-level snapshots keep their ids and hold an ordinary election. A worker's commit only delays that until all voters have answered.
Blocking it would let a worker that slept through a recovery stop a majority that has only crashed.

## A copy counts only while no log is missing

Server 3 lags, server 1 starts on an older copy, and server 2 starts before its volume is mounted. With no surviving worker, the first rule
continued and replaced all 84 records that had been served since the copy. Only the absent volume records that anything followed it.
If the cluster had stopped at the time of the copy, and server 1 had been moved and server 2 erased, the three directories would be the same.
So no rule can both let every moved directory count and keep saved steps.

| Option | Result |
| --- | --- |
| Record a clean shutdown in the directory | A copy of a cleanly stopped server is just as old once that server has restarted. |
| Compare the copy with a peer's watermark | A lagging peer has the same watermark for an old copy as for a current one. |
| An operator's flag for a move | Every move of a whole cluster would need it, and the flag would stay in the unit file for the next restore. |
| Count copies if they are a majority by themselves | An old copy and a moved, lagging directory would still replace the steps of an unmounted volume. |
| **Count copies only if every voter has its log** | A committed entry is on a majority, so it is lost only if a majority are older copies. |

A log marks its retired ids when it finds that it is a copy, and a rename within a file system is no copy. Moving one server, or all, needs no
command. The cost is `cluster recover` when copies are needed for a majority while another voter's log is gone: after a move during the
replacement of a disk, or a restore of only some directories. I had rejected this rule for that cost, which is one command against a silent loss.

## What the command permits

A permission that is stored with the shard would be replayed: a server that stops right after a recovery still has it at the next failed
mount. Binding it to Raft ids fails in the same way if the shard elects a leader after all. So the map names the process of the source
replica, which holds the permission in memory until it has a leader. Once its entry is saved, the retired ids carry the recovery through crashes.

Any leader's message used to end the permission. After a partition, TCP retransmits those of a process that is gone, which canceled 3 of about 25 recoveries in one test.
A leader whose term the log already had at the recovery now ends it only after 5 s. The command had found that no member leads, and a node never leads a term twice.

The first version of the command chose survivors from the map, and so [accepted an empty one](bugs/recovery-accepted-an-empty-holder.md).
Replicas without a leader now report the end of their logs. A decommission that no survivor knows of
[cannot be detected](bugs/recovery-undoes-a-decommission.md), so the command prints the members.

## What was deleted, and what was not

| Change | Product lines added | Deleted |
| --- | --- | --- |
| `cluster init` | 370 | 561 |
| The majority rule and `cluster recover` | 363 | 141 |
| No automatic choice between two histories | 18 | 136 |

That is 87 lines fewer, where several hundred were expected.

The order of two clusters, rejoining, the 503 for unknown runs, and the automatic abandonment of a history without user data are gone.
Putting newer directories back after a recovery now needs the operator to move the other history away.

The expectation was that the rules for copies and for silent servers would go too. They stay, because neither command supplies their fact:

- A recovery at new addresses cannot tell a move, whose removed servers must stop, from a rehearsal on copies, whose originals must not.
  A new cluster id does not help, since the removal notice has to cross it.
- Old copies of all voters count as logs if no witness runs. Waiting for every known server keeps them from continuing a shard that has moved.

Older entries call a quorum recovery a founding, and its proposer the founder.

## Checks

`TestSeedsWithMissingVolumes` restarts a majority on empty directories, injects further faults, and returns the volumes. No shard may start an
epoch meanwhile. 1,400 seeds with 5,465 such outages passed. In all other seeds, the simulated operator issues the command only after a fault
that lost a log, so a shard that asks for it after crashes or moves fails the seed.

The majority rule masked three planted bugs. Waiting for a silent server now needs an old copy to matter, and the fault test of it also
removes the rule. A recovery that trusts a stale route is corrected by the next command, so a unit test catches it instead.

Half of those seeds now start one of the servers on an older copy instead. 2,000 seeds with 7,869 outages passed, and the third seed catches a copy
that counts as an original. One of 300 membership seeds stalled, because the simulated operator took an emptied member without a replica for
repaired, and withheld the command. 500 further ones passed after that was corrected.

# Recovering a replica that lost its disk

Option 1 has since replaced option 2; see [Raft membership](raft-membership.md). The detection of copies and rollbacks is unchanged.

## Problem

A and B commit an entry while C is away. B comes back with an empty or older disk, A is down, and B votes for C. The entry is
gone, although it was acknowledged. If A is up instead, etcd's Raft panics on B at the first heartbeat. The same command line
has to serve first start, restart and rebuild, so the server must work out by itself which one it is in.

## Options

**1. A new Raft id and membership changes.** The starting design: remove the old id, add a learner, promote it. It was not
built, because writing it out showed how much surrounds it.

- The membership must be stored with a state machine that is not synced, and shipped with checkpoints.
- Bootstrapping needs its own agreement on three disk ids, which has to survive a crash half way.
- With two recovering replicas there is no quorum to commit a change, so a third protocol must rewrite the membership outside Raft.
- It is no more available. Removing the old id needs two of three votes, which means both other replicas.

**2. Fixed membership, and recovery by asking both peers.** Chosen. This is the idea of recovery in Viewstamped Replication.
With three replicas, every forgotten promise went to one of the two peers. Their highest term bounds the forgotten votes, and
the more up-to-date of their logs bounds the forgotten acknowledgments. One rule, "vote only for a log that reaches this target",
also elects the greatest log among several recovering replicas, and bootstraps a cluster when all logs are empty. `recovery.go` has under 200 lines.

## What option 2 needs

| Hazard | Answer |
| --- | --- |
| A vote of the old process arrives after the peers have answered. | Each process has a random boot id, and a peer accepts one boot at a time. A wiped disk has no counter to order boots by, so a boot proves that it is the latest by echoing a fresh challenge. |
| The leader still believes that the follower has index 100. | On each new boot it removes and adds the follower in its own tracker only. Forcing an election also works, but moves the coordinator. |
| After a restore of all replicas, terms are reused for different entries. | A new epoch puts a random 28-bit tag into the term. The term of entry 1 then doubles as the cluster id, agreed by Raft itself. |
| Three wiped replicas in a larger cluster look like a new shard. | Every server stores which shards it has heard of, and bootstrapping needs a report from every server. |

## Detecting a rollback

A counter of restarts misses a snapshot taken and restored between two restarts. The last acknowledged (term, index) misses a
forgotten vote, and says nothing about a leader. A count of durable writes, sent with every message, covers all three. A
leader's very last write may never be announced, so for 1.5 s after a start a voter also applies the rule of the recovery target.

The marker file was first identified by inode and change time, since `cp -a` over an existing file keeps the inode. It gets a new name
at each start, since `rsync` would skip an unchanged one. But `chown -R`, which Kubernetes runs on a volume, also changes that time, as do
`chmod` and a new hard link. With one server down, such a restart of a second stopped the cluster.

| Identity | Flaw |
| --- | --- |
| Inode and change time | `chown`, `chmod` and `cp -al` look like a copy. |
| The same, but forgive a changed owner, mode or link count | A `chown` to the same owner changes none of them. |
| Inode and birth time | Misses `cp -a` over the existing marker, and a backup made of hard links. |
| A symbolic link, which `cp` has to recreate | Some archive tools refuse or follow it. |
| A marker inside its own directory | Built and withdrawn: the manual's `rm marker-*` would no longer remove it. |
| **Birth times of the file and of a companion directory, and blocks allocated beyond the file's end** | Needs `statx` and `fallocate`. |

Overwriting truncates the file and frees those blocks, and a directory cannot be hard-linked. Without the blocks the identity is the old
one, so a marker of the first release, an overwritten one and one on a limited file system all take the same conservative path.

Real tools were then run on one and on all of three servers, with a live worker and a nondeterministic model. `chown -R`, `chmod -R`,
`touch`, `mv` and being the source of `cp -al` were no copy, and two such servers served. Rollbacks by `cp -a`, `tar` and
`rsync -a --delete` ended in a run that verified. Two cases did not behave:

- A `cp -al` copy shared the log's segments, which are written in place, so it advanced with its source. The log now replaces a
  segment that has other links before it writes to it. A link made to the open segment of a running server is still shared.
- `cp -a` or `tar` over the existing directory leaves Pebble's newer manifest in force beside the older log. That is refused at
  start, and the message now names this cause.

## Three guards beyond the library

- With asynchronous writes, etcd's Raft sends a vote request before the candidate's own term is durable. From the source, a
  candidate can then win on its peers' votes, crash, and lead the same term again. We hold the request until the fsync.
  Removing that guard changed nothing in 2,000 seeds, probably because proposals only start after an entry of the term is applied.
  It stays, at the price of one fsync per election, and `consensus/core_test.go` checks each request against the disk.
- The library commits an entry once both followers have synced it, even if the leader has not. That broke the argument for the target:
  C acknowledges an entry and is restored, B reports its log before it receives the entry, and then receives and applies it, and
  leader A crashes before its fsync. Both reported logs are below the entry, so C votes for A, which replaces it. No seed found this
  order; a scripted test reproduces it. The leader now announces no commit index above its own durable log, so its report covers
  every applied entry. It already applied only durable entries, so acknowledgments wait no longer. Asking both peers a second
  time would also work, but adds a round to the protocol.
- An election timeout drawn inside the library cannot be seeded or cut short. Followers are therefore never ticked, and the core
  calls `ForgetLeader` and `Campaign` itself.

## Workers outlive a restore

A worker keeps its calls through any outage. After a restore of all servers, such a call may have been computed from a discarded
step, and a shard accepts any record that is its agent's next step. The simulation had hidden this by replacing its workers at a
restore, and the manual only said to stop them. In the first release, `Schedule` and `Save` streams carried the epoch of shard 0, and a
worker that saw a new one discarded its calls. Tagging each call would have kept nothing more, since all were from the old epoch. Copying
all directories under live workers then also repeated the calls in flight. [Generations and rechecks](history-integrity.md) have replaced this.

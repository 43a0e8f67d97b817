# Members, configuration changes and foundings

## Problem

The [first recovery protocol](lost-disks.md) let a lost disk rejoin under its old id after asking both peers. With five replicas that
would mean asking all but one, and it cannot move a replica at all. It also used etcd's Raft (v3.7.0) outside its contract:

| Use | Replacement |
| --- | --- |
| `ApplyConfChange` without an entry, to forget a follower's progress | A disk that may have forgotten has a new Raft id, so progress is never wrong. |
| Forged senders: `MsgCheckQuorum`, and `MsgSnap` in the leader's name | A leader resigns by a restart of its Raft node. A checkpoint is attached to the leader's next real `MsgSnap`. |
| A commit index lowered to the leader's durable log | Unneeded: the follower that lost the entry no longer votes. Its scripted test still passes. |
| Epochs in the high bits of terms | Founding entries, listed in the log's history and compared before any Raft message. |

No case was found in which the old protocol is safer. Three parts of it stay, because a new id does not help a disk that is not known to
be old: boot fencing, the write counts that detect a rollback, and the 1.5 s in which a restarted voter waits for its peers' verdict.

## What the library requires

Each point is from its source.

| Fact | Consequence |
| --- | --- |
| A change takes effect when applied. `hup` refuses to campaign only for changes up to the known commit index. | The commit index is in the same frame as the entries. Placeholders for entries on disk keep their type. |
| `stepLeader` turns a change into an empty entry while another is unapplied. | The leader proposes only after applying an entry of its term and the last change. |
| `restore` ignores a snapshot that does not list the replica. | Configurations travel with checkpoints. This also refuses a checkpoint from before a founding. |
| A follower with an unapplied change ignores `MsgTimeoutNow`, and the leader then drops proposals for an election timeout. | A leader hands over only to a follower that reports the change as applied. |
| `Simple` panics when a learner is added to an empty configuration, and `EnterJoint` refuses one without voters. | Every entry carries the whole configuration. An empty replica restarts its Raft node from the first that it applies. |
| A replica outside the configuration still votes. | Empty participants of a founding can elect the founder, and cannot campaign themselves. |
| Only a leader spreads the commit index. | If it dies just after a promotion, the greatest log can belong to a voter that takes itself for a learner, and nobody is electable. Replicas without a leader take a committed change from each other's statuses. |

## The order of a replacement

| Order | Flaw |
| --- | --- |
| Remove, add, promote | With two of five disks lost, the quorum is 2 of 3 for the whole copy. |
| Add, promote, remove | With the old voter dead, three of four are needed, and only three are up. |
| Joint consensus | Needs both old survivors too, and adds a state to every rule about membership. Not built. |
| **Add, catch up, then promote and remove; remove first if the old voter is down** | Chosen. |

## Losing a majority

A copied `outstep run` directory has no valid id at all, so a founding must be automatic. Only the last option was built.

| Option | Why it lost |
| --- | --- |
| The greatest log becomes the only voter, as with etcd's `--force-new-cluster` | It commits on one disk until four more changes are done. |
| The greatest log founds as soon as it sees a majority retired | Statuses are stale, so two replicas can each see themselves as the greatest. Survivors with an older configuration can still elect a leader. |
| A unanimous vote for a term | Excludes the second founder, but not that election. |
| **Every participant retires its id for one proposal** | The old group ends whatever anyone believes, so the trigger affects only availability. |

## Wrong guesses

- A removed replica seemed free to stop once it knew of its removal. If the leader then dies, the others may not know, and still need its vote.
  It now waits for a majority's confirmation.
- The newest configuration that any peer had reported seemed to be a fact. A founder can report its entry and then be given up, and
  the next founding has a lower index. Only live peers count.
- Desired nodes that include a majority of the voters seemed to be enough for a founding. In simulation seed 3,000,030,479 that majority
  was a restored disk and a voter that had missed two changes. Neither knew the third voter, which was down and moving away, so they founded
  without it and lost saved entries. Waiting for the move's previous nodes would miss the target of a canceled move. During a move, a founding
  now waits for every silent server.
- A leader that inherited its own removal stepped down 3 ms after its election, saw the statuses from before it, and proposed a founding
  (3 of 80,000 seeds). A replica now names no founder for 0.5 s after it knew a leader.
- Campaigns 50 ms apart seemed enough against split votes. With two of five down, all three survivors must agree, and on a loaded
  machine two splits paused saving for 2.2 s. A replica now yields once a term to a rival's pre-vote.
- Yielding for 100 to 200 ms, and campaigning again at the first rejection, assumed fast disks. A vote request and a grant each wait for an
  fsync. With all disks slow, one handover took six terms, and five scripted replicas with fsyncs of 1 s had no leader 30 s after a crash.
  Both waits now grow by two of the replica's own recent fsyncs, and the election timeout is at least four. Of 12 scripted elections,
  all take one term, against one before. Fsyncs of very uneven duration can still cost extra terms.
- A fixed rate limit for checkpoints seemed harmless. A copy never ends if the shard writes faster, so the limit now yields to such a copy.

## Evidence

The scripted tests stop each node at every write of a move, and crash, copy or empty each at every write of a founding. Each of
these edits makes at least one of them fail: one Raft id for all disks; founding from the preferred log, without waiting for a member,
before an id is durably retired, or without agreement on the desired nodes; no commit index from statuses; no confirmation of a removal;
removing before the learner is ready; no handover; ignoring a later epoch; counting a silent peer's configuration; and a vote for a
migrated replica that was recovering.

## Limits

- A founder applies its whole log before any other replica has it. If its disk is then lost too, entries that only it held are gone.
- If every disk that held an entry of the latest term is lost, the greatest survivor can have an abandoned entry of an earlier term. A
  survivor that has committed another entry there stops as diverged.

## A confirmation from a hung disk

A removed replica deleted its data once a quorum of the new voters reported the removal as committed. But a follower learns of a commit before it
has saved the entries. In 1 of 7,000 seeds with remote effects, the leader and the removed voter committed the removal while the third disk hung,
and the deletion left those entries on one disk. The quorum must now also have applied the removal, which a replica does only after saving it.
That needs no new field in the status. The Raft id is still retired on the earlier condition, since that keeps the log.

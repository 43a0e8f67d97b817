# The deterministic simulation

The sections before [Membership changes](#membership-changes) tested [a recovery protocol](lost-disks.md) for three fixed replicas, which
[Raft configuration changes](raft-membership.md) have since replaced.

## Problem

The recovery protocol was our own, and its bugs needed a crash, a lost message and a lost disk in one order. Tests on real
processes run a few dozen faults a minute and cannot replay one.

## Choices

- **Real storage or a model of it.** With an in-memory model of the store and the Pebble Raft log, 4,000 seeds took 547 CPU
  seconds (137 ms each). With the real Pebble store and the segment log, 5,000 took 725 (145 ms each). So there is no model. Pebble's
  background goroutines do not break determinism, because a simulation never fills a memtable and a crash drops all unsynced data.
  Torn writes would, so the log's own test covers those.
- **Planting bugs.** Hooks in the product would ship with it. `go test -overlay` compiles a patched file instead.

## What it found

| Finding | How | Fix |
| --- | --- | --- |
| A follower whose acknowledgment of a checkpoint was lost ignored the leader's further notices. With two such followers the shard never committed again. | 2 of the first 4,000 seeds | d6406d1 |
| A leader that could reach one follower and hear only the other was replaced after 1.9 s, not 1.1 s. | Scripted scenario | 2851190 |

The first guess for the second finding was that pre-votes counted as contact. Excluding them changed nothing, to the
nanosecond, although the message of d6406d1 claims otherwise. The messages were read requests.

## How strong it is

The first 200 seeds passed at once, which proved nothing. Of 16 planted bugs, 2,000 seeds caught 12, and one of those only at seed 471.

| Missed or late | Response |
| --- | --- |
| Acknowledgment before fsync (seed 471) | Check each acknowledgment against the disk when it is sent, without waiting for data loss. Now caught at the first election. |
| Recovery that ignores the peers' terms | A scripted scenario. It needs a deposed leader that has not noticed. |
| No rollback detection | A scripted scenario. The recovery target at startup hides the bug unless the informed peer fails right after it. |
| The lost checkpoint acknowledgment above | A scripted scenario. |
| Vote request before fsync | Dropped from the list. A direct test of the core catches it; see lost-disks.md. |

Half of the faults are now aimed at a random message of a provoked election. The default test run catches all 16 bugs in
`planted_test.go`: the 15 left, and an overwritten record.

## Determinism breaks easily

The filler entries were first `DropRun` commands for unknown runs. When the store began to reclaim a dropped run's files in a
goroutine that flushes, a crash no longer lost the same writes every time. The test that runs each seed twice failed at once. The
simulation now waits for that goroutine, through `Store.ReclaimDisk`, after each drop or rewind.

## Running the real coordinator

The first simulation had its own coordinator, which polled the stores, and its own workers. It now drives `coordinator.Core` and
`calltable.Table` over simulated streams. Sixty seeds took 7.0 CPU seconds before and take 11.3 now, on one core of a loaded machine.

- **Feeds.** `Store.FollowRun` blocks. It runs as an `iter.Pull` coroutine that is resumed only when the run's progress has changed, so it
  never waits. Submissions and the shard service use goroutines, so their steps are imitated.
- **One shard's rollback.** Six servers would double the cost. Instead, each replica has its own file system and can restart alone.
- **Leases.** The check for repeated calls must not ask the core which workers it gave up, or a core that gives up early would pass. The
  driver derives that from when streams open and close. Wrong guess: that a rollback ends no lease. In 1 of 12,000 seeds, the restored
  roster lacked a worker that had joined later and was slow to reconnect. Nothing can know to wait for it, so its earlier calls may be repeated.
- **Whose lease.** At first a lost lease of either worker since the earlier call excused a repetition. So a worker that had merely
  reconnected, or joined after a rollback, could repeat another's live call. Now a call is excused only by a loss since its own assignment.
- **An operator hides losses.** It submits a missing run again, so a run that the coordinator deleted by itself went unnoticed. Deletions
  and rewinds now need a cause.
- **One limit was avoided, not checked.** Once a shard was reopened after a rollback, older snapshots were discarded. That hid wrong
  records; see history-integrity.md.
- **A refund could lower a restored count.** In seed 60014, the restored ledger had 26 calls and 2 reserved, both used by a worker that then
  crashed. Two others announced one call each from the forgotten history, and one of those was refused, so the count fell from 28 to 27.
  The oracle first excused that. oracle-exemptions.md has the fix.
- **Planted bugs need a search.** Each once had a fixed range of seeds. A change of the product shifted the executions, and no seed of 30
  still had a wake that only `max_neighbors` causes; the first was then number 140. So the test tries a recorded hint, 30 seeds, the
  scenarios and 3,000 more seeds, and stops at the first matching violation. A stale hint only costs time.

Most findings came from reading the code while designing the checks, and were then reproduced.

| Finding | Reproduced by | Fix |
| --- | --- | --- |
| After a connection reset, a worker did not announce acknowledged records. If their feed lagged, the steps were called again. | 5 of 600 seeds | Requeue a lost call only once the feed has caught up with a linearizable read. |
| A closed session passed every barrier, so a call started after the pause was saved. | 4 of 600 seeds | Barriers wait for workers in the roster, not for sessions. |
| A cancel for an ended session reached the next, which had adopted the call. | 3 of 600 seeds | Drop it. |
| After a rollback of shard 0, the refund of a call that the ledger never counted made the count 1 too low. | 2 of 9,000 seeds | Count the unreported calls of a worker without an account. |
| A shard lost only steps that it had acknowledged but its feed had not delivered. It was reopened, and the run stalled forever. | A scripted scenario | Recheck results that stay unsaved. |
| A delayed announcement ended the wait for its worker. Lineages read at different times refused an intact run. A refusal skipped the barrier. A rewind that a cancel interrupted reported success. | Tests of the core | 74658c5 |

For the stall, restarting the core or ending the workers' sessions after each election would also work. Both were rejected on paper: they
make every election cost a load or a reconnection.

Thirteen more planted bugs show that the new checks fire. These are the violations in one default test run:

| Deleted safeguard | Violation | Count |
| --- | --- | --- |
| Roster wait | Repeated call | 139 |
| Recheck | Wrong input | 61 |
| Lineage check | Continued from an inconsistent cut | 11 |
| Cut check | The same | 9 |
| Pause barrier | Late call | 6 |
| Wait for a current feed before a requeue | Repeated call | 1, and 0 after a change of the dispatcher, so it got a scripted scenario |

Without the reservation, the first call is underreported. Without the catch-up wait, the core panics on agents that it has not seen.
Without the seal, a store saves a record that the oracle's model of the fence refuses. Two of the older replacements had stopped matching the
source unnoticed, so the default test run now checks that each applies.

## Membership changes

The placement core and the replica core each had tests against a model of the other. Every finding below lies between the two.

- **A separate range of seeds.** The older seeds keep three servers and a fixed placement, and so their faults and bounds. A seed with
  membership changes takes 1.0 to 1.6 CPU seconds on a loaded machine, with a flat profile, so the default run has 40.
- **Which losses are allowed.** "A minority" has no fixed meaning during a change. A disk may be lost if the others have a quorum of the newest
  configuration that one of them knows to be committed, and of every later one. A majority may be lost if a desired node has every applied entry.
- **Repairs hide stalls.** A founding or the recovery command would also rescue a group that should have elected a leader. So the
  administrator reads the disks before it uses the command, and 40% of the seeds destroy no majority and forbid a founding while a quorum exists.
- **Quorums are checked when an entry is first applied**, against the disks that had saved it, instead of waiting for its loss.

Seeds 401 to 1,150 of the range made 41,593 configuration changes and used the recovery command 490 times, once after minority faults alone.

| Finding | Frequency | Fix |
| --- | --- | --- |
| The recovery command skipped a shard whose route still named a leader. Repeating it changed nothing, so the shard stayed down. | 3 of 200 seeds | Also recover each shard that has lost most of its desired nodes. |
| The target of a canceled move left the cluster while it already voted. | 1 of about 700 | Remove a server only once every shard's leader omits it. |
| A founding waited forever for a learner that only an uncommitted entry listed. Nothing told its server to answer. | 1 of 16,800 | Report it as a member. |
| A founding waited forever for a member that only replicas outside the placement knew. | 1 of 16,800 | Every replica's list counts, and a route without a leader never hides it. |
| Not a bug: a map that removed a server committed after a recovery had made that server a voter again. The recovery's map outranks it. | 2 of 16,800 | The oracle ignores a superseded map. |
| A move with two outgoing voters on decommissioned servers stalled once the desired nodes lost their quorum. The leader needed the outgoing voters, and healing was refused because the desired nodes would have had 2 of 5 voters. | 9 of 100,000 | An outgoing voter replaces the lost node, and is drained afterwards. Relaxing the majority rule would have broken the safety argument of foundings. |
| A removed leader never deleted its replica. Its own uncommitted change listed it, at a higher index than its removal. | 1 of 100,000 | Ignore an entry that a peer's commit index or commit term rules out. |
| Not a bug: after a rollback, a draining worker's blocked call was repeated before its cancel had arrived. The guarantees permit the repetition. | 4 of 100,000 | The oracle permits it from the sending of the cancel, if an input of the step may be unsaved. |

Forty seeds caught too few of the planted bugs.

| Missed | Response |
| --- | --- |
| No commit index from a peer's status; a second creation of a shard; a removed Raft id that is kept | Scripted scenarios, as for the first three findings. |
| A founding without agreement on the desired nodes, or without retiring the old ids | Dropped from the list. Tests of the core cover both; see raft-membership.md. |
| A founding in the founder's next term; a server that adopts an older map | Dropped from the list, since no check of the oracle fired. |

The first scenario for the recovery command passed without the fix: shard 0 recovered, saw the other shard's stale leader and healed it.
Only its planted bug showed that.

## Longest sweeps

By e9c7073, which precedes regions, seeds 1 to 100,000 had passed, as had the first 100,000 with membership changes and the first 25,000
with idle steps.

At b75a4d6, five of about 30,000 seeds failed. Each was a delay, not a deadlock, and no bound of the oracle changed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4000010297 | While one region was late, each saved step left a stale check: 121 for 18 agents. At a work limit of 1, discarding them looked like a busy loop. | Stale checks are dropped once the queue has two entries an agent. |
| 4000014177 | Each pause for a budget waited about 6 s, until the regions were revoked as slow. | A blocking budget revokes them at once. |
| 1000015016 | Random failures of 3% held the throttle at one call of nine, since each cut restarted the 60 calls before a probe. | A failure of a call that ran alone is followed by an early probe. |
| 2000012090 | The base latency was a cache hit, so 16 misses looked like a queue. Every new coordinator tried 1 call instead of 6. | Since 0599a6d, a queue of fewer than 16 calls starts no trial. |
| 1000010004 | The last two together. | Both. |

A smaller trial under a known cache did not help seed 2000012090, because a new coordinator has not yet measured the cache.
On seeds 0 to 109 of the admission generator, the early probe moved the median share from 98.94% to 98.97%. The largest loss was 2.5 points.

## Remote effects

- **One kind on top of the others.** A seed takes its cluster and faults from one of the earlier kinds, so rooms, follows, messages, totals, travel
  and `param_changes` meet regions, membership changes and corrupt disks without a list of combinations. The decision digests of 100 older seeds stayed
  equal. Each seed leaves out some effects: a frequent `follows` makes every agent wait, and hides a missing wait for a traveler.
- **Inboxes are counted, not read from a cursor.** The oracle lists every message to an agent, and counts how many each call took. It checks each
  request once it is loaded, so hedges, predictions and rechecks are covered although they save nothing.
- **Forks** are runs that begin at a later step, with drawn periods, messages and totals. Their origin is not simulated. One begins at step 110, since
  no other run crosses a period of the message index.
- **Cost.** A seed takes about 1.5 CPU seconds.

The first 1,000 seeds passed. Planted bugs showed what they lacked:

| Missed or late | Response |
| --- | --- |
| An ignored path | A random destination is mostly empty. Travelers now go to another agent's position. |
| A cut without follows; a failover that reopens sent steps | The lineages or the range of clocks refused most rollbacks first, and announced calls closed the steps anyway. New faults lose only a few steps, or crash the workers with the coordinator. |
| No wake by a backlog | Each step of a flood made another message due. The recipient now often sleeps past its end. |
| The restart for the first follower, in 11 of 1,000 seeds | The first follower was the agent furthest ahead. One fixed agent now begins alone. |
| A cut without paths | Not caught, even by a fault that loses a fast move and the traveler's next call. A test of the scoreboard catches it. |

| Finding | How | Fix |
| --- | --- | --- |
| A rollback of shard 0 lost a change of params that other shards had used, and the run equaled no lockstep run. | Reading, then a scenario. 1,000 seeds had missed it. | See [param-changes.md](param-changes.md). |
| With regions, an agent in a period that never wakes could name itself as its blocker. `explain` then looped until memory ran out. | 1 of 30 seeds, minutes after d1b8e7b | Such an agent has no blocker, since its next step only waits to be saved. |
| A follower kept a checkpoint whose source had begun an election and then lost that term. It waited for a leader of that term, while the present leader needed it for a quorum. | Seed 7000003918 at 5581fda; older than remote effects | Discard it, and fetch the leader's. Accepting it once the leader's commit index covers it fails for a new leader that has committed nothing. |
| Not a bug: a run missed the recovery timeout by 2 steps. | 1 of 10,000 seeds | The imitated inbox read asked servers without a replica, and backed off each time. The product asks only replicas. |

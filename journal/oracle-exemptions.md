# Exemptions that followed failing tests

Six commits answered a failing seed or fault case by excusing it. Each had an argument that the behavior was harmless or unavoidable. We
removed every exemption and looked for a change of the system instead. Five of the six arguments were wrong.

| Commit | What it excused | The fault behind it | Now |
| --- | --- | --- | --- |
| bf4bc0f | A committed map removes a voter, if a recovery has superseded that map | A recovery gave a replica to a server whose removal was already proposed | Removed |
| e0dc744 | Retired servers need not exit | A removed server that knew no current member was never told | Restored in f950aa7 |
| e0dc744 | A recovered cluster need not settle | The status listed a lost server as a voter, or showed every shard as moving forever | Restored |
| 8e4afd8 | A refund lowers the count below the billed calls | A call was deducted from a restored reservation that it had not come from | Removed |
| f78f146, 9d507e6 | A call is repeated before its worker has received the cancel | A draining worker's paid result was canceled at once, which also ended its lease | Removed |
| fafaa15 | A worker that a restored roster lacks counts as crashed | None, but it also disabled the checks of pauses for that worker | Narrowed |

## Removal and recovery

A recovery runs without shard 0, so it cannot know whether a later map has removed a server. It preferred the server with the fewest
replicas, which is exactly the one that a decommission has just emptied.

| Option | Result |
| --- | --- |
| The command ignores superseded maps | It does already. But a removal can be reported just before a recovery that has not heard of it. |
| A recovery never uses a server that is being decommissioned | Such a server can hold the only surviving replica. |
| A recovery removes the emptied servers itself | The target of a canceled move may vote and have the greatest log, although the map has no replica on it. |
| **Two phases: a map shows the server as drained, and it is removed once all servers have that map** | Chosen. A recovery skips drained servers. |

A removal takes one more version of the map. It waits for a server that is up but that the leader does not hear, and not for one that
has been down for 1.5 s. That bound is the one use of time: a process that was frozen for a whole decommission, and runs a recovery
before it has read any report, still has the old map.

Skipping drained servers has a cost, which the "small quorum" check found in 1 of 200 region seeds. Three of six servers were lost and a
fourth was drained, so a shard of five replicas continued with three, as it does with any two survivors. The check had counted the
drained server as usable. It now requires a quorum of three exactly if three servers survive that are not drained.

## Refunds

The argument was that equal reports need a count of 27 after a crash and 28 after a rollback. But the count need not be exact there: a
worker was lost together with the coordinator, and then the unused reservation stays counted anyway. So an announced call now reduces the
inherited reservation only when it is reported as billed. Until then it is counted twice.

The first design deducted at once and gave a refund back to the reservation. That needs state which a second failover would lose.

## Drains

After a rollback, a worker can hold a result whose step is not released. If that worker is the last one, nothing will release it, so its
drain must not wait. The dispatcher therefore canceled the result. That was too early in two ways: the step may be released while the
worker finishes its other calls, and a cancel ends the lease whether or not it arrives.

Now such a result only does not delay the drain. It is saved if its step is released in time, and otherwise its lease ends as in any
closed session. Seed 1660 then failed: a drained worker left the roster at once, so a successor did not wait for it. It now stays for the
reconnect timeout if it holds a result. The call is still repeated once the worker has exited.

## A worker that no server knows

A worker joins after a snapshot, begins a call, and is unreachable when the servers start from that snapshot. Compare an execution in
which that worker never existed and the servers lost power at the time of the snapshot. All disks and messages are equal, so the
coordinator starts the step at the same time in both. To avoid the repetition it would have to wait for the whole session timeout, 2 s,
after every start of a cluster, for workers of which it has no evidence.

That argument covers only a snapshot that the servers cannot detect. After a detected copy or a founding, the coordinator could wait at no
cost to other starts. That is not built, and the exemption covers both cases.

So after a snapshot the repetition is unavoidable unless every restart pays that delay. The guarantees permit it, since the
rollback also lost the call's assignment. It now covers only a call that is assigned after a rollback of shard 0 and before any roster
lists the earlier call's worker. `TestRollbackRepeatsARunningCallOnlyIfItsWorkerJoinedAfterTheSnapshot` shows both sides. None of 4,000
seeds needed it.

## A span past a lost extension

The simulation treated every command that a shard refuses as a violation. In 1 of 10,000 seeds with remote effects, one shard was rolled back to
before an extension, and refused a span that crossed its former last step. The product returns that error, and the coordinator repeats the
proposal until its feed shows the rollback, so nothing is wrong. The refusal is now permitted for a generation that the shard lost in a rollback
of its own. The shard would ignore such a batch anyway. At first that permitted any validation error in the same command. It now covers only this
error, batch by batch, and only for a span that a requested extension covers. `TestOnlyASpanPastALostExtensionMayBeRefused` shows that.

## Forgotten maps, staging runs and submissions

| Gap | Now |
| --- | --- |
| No disk was replaced while that would leave half of a placement with an outdated map. | Removed, since a founding waits for every possible holder. |
| Any staging run could remain if another shard had opened it. | Only if the run was once visible, which requires a rollback of the catalog. |
| Carried messages were staged in one command with the records. | They follow in their own. Each replica is checked after each apply, and a random fault submits beside a lagging replica. |
| The planted bug "cut without paths" was dropped. | Restored. About 1 in 1,000 seeds with two agents caught it, so `TestRollbackOfOnlyAnArrivalIsRefused` scripts the path. |
| The restart for the first follower met no fault. | Its test aims every fault at that restart. |
| The planted "prediction above lookahead" had lost its bound by `MaxSkew`. | Unchanged. The dispatcher's `MaxSkew` is the skew limit, so with that bound it planted no bug. |

## What is not checked after a rollback

- **The bill of a task from before a rollback of shard 0.** The restored ledger never reserved it. That a restore forgets spending is a known issue.
- **A task of a generation that was opened before one shard's rollback.** Until a feed shows the rollback, the coordinator receives
  what it would without one. The first record of the next generation has every saved step checked, and so does the run's end.
- **The repetition of a call that the coordinator canceled after one shard's rollback.** Its input may be lost, and the guarantees list that case.
  The oracle does not check that the input really was lost. In a seed that rolls back only whole clusters, a cancel excuses only a step
  of a run that was not active in a restored catalog, or that ended before that step.

The recovery timeout grows only with saved calls, so a stall or a repeated call gains no time.

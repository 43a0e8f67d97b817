# Keeping a run on one history

## Problem

Records never change, so any record computed from saved states was taken to be right. That fails once saved steps disappear, and two
experiments showed wrong records in a run that reported success:

- Three servers were snapshotted while running and later restored with `rsync`. No server noticed, because each agreed with its peers. A
  worker that had lived through it saved step 3, computed from a step 2 that no longer existed.
- Four of five directories were restored. The shards of the fifth kept steps that depended on steps which the others had lost. The run
  completed with 37 to 108 wrong records.

The guard until then was an epoch that changed when replicas noticed a copy. It missed both cases, and it made a harmless copy of all
directories repeat every call in flight.

## Options

Only the last was built. The others failed on paper, each with a counterexample.

| Option | Why it lost |
| --- | --- |
| Detect more kinds of rollback on the servers | A snapshot of all disks at one instant is indistinguishable from a power loss at that instant. |
| Tag each record with the Raft term and index of its inputs | After an undetected rollback, the next election reuses the term, and so do the entries. |
| Tag each task with every shard's step count, and store the highest tag on each shard | A rolled-back shard regrows from the results that workers resend, and reaches the old count with other records. It also finds a wrong record only after saving it. |
| Let the shard check each record's input digest | The input's neighbors are on other shards, so every save would become a distributed read. |
| Replay the digests of all records above the lowest clock at each failover | Exact, but reads whole records: up to 1.3 million for the main job, where a failover now reads summaries. |
| **A fencing token for each load, a seal at each term, rechecks, and the readiness rule as the test of a cut** | Chosen. `internal/schedule/coordinator/load.go` derives it. |

## What made it small

- **The readiness rule is already a dependency record.** It is monotonic, so a saved step that it blocks proves a loss. That needs no
  stored data, covers runs of the first release, and takes one spatial search for most agents.
- **A rollback implies a new term.** Servers need not detect it. Sealing at every term costs one more commit after each election.
- **A held call is a prediction.** The worker already knew how to hold a result until its input proves true. The coordinator cannot
  compute a request's digest, because it holds values over 1 KiB only by reference, so it sends the true input and the worker compares.

## Wrong guesses

- The rule alone seemed enough. It is not if a shard comes from another branch: restore everything, run on, then put back one old
  directory. The clocks can then look fine. Lineages of generations cover that.
- A lineage that is a prefix of another seemed compatible. But the shorter one may have run on under its last generation past the point
  at which the other branched off. So any generation with records must be on every shard, which can refuse a shard that merely saved nothing.
- Equal request bodies seemed to make a recheck pass. A record names an unchanged value by the step that stores it, and another history
  can reach equal bytes at another step, so those steps are compared too.

## Costs and limits

- Results no longer commit while there is no coordinator. They wait for the load and the recheck.
- `rewind` returns every agent to the lowest common step, although some later steps may still be true. Keeping them needs a search for
  the largest consistent cut, for an event that follows the loss of a majority.
- Between a shard's rollback and its return, other shards can save steps that depend on what it lost. Nothing can know that in time. Those
  steps are what the check then finds.

## A shard that is restored twice

A shard that has every step which the coordinator has seen is reopened in the same generation. It may still have lost steps that its feed
had not delivered, and it then saves other versions of them. A second restore can bring back the first versions. We had listed that as a limit
and kept the simulation away from it. A script for it produced wrong records in 12 of 30 seeds, and now in none.

| Option | Result |
| --- | --- |
| A new generation at every seal | Workers drop a generation only with their session, so every election of any shard would cost a failover. |
| A hash of each shard's records | Other shards would still have to record it before they save a dependent step, now at every step. |
| Record each reopening in the catalog | Misses a second restore that includes shard 0 but not a third shard. |
| A vector of the latest reopening of each shard | Detects the branch, but not where it began. A rewind would return to the start of the generation, which may be hours old. |
| **Every shard lists every reopening, with the lowest clock at that time** | Chosen. `internal/schedule/coordinator/reopen.go` derives it. |

Only the last was built. After an election, a shard saves records as early as before, but the coordinator uses them one commit later, and
only while every shard has a leader. Each election adds one small entry to every shard for each active run.

## Readers

The coordinator checks only the runs that it loads, and a paused run still served its mixed snapshots. Now every read of records compares the
lineages itself, and is refused above the last common step. The steps below stay readable, so a canceled run can still be forked there.

| Option | Result |
| --- | --- |
| The coordinator follows ended runs too | One stream for each shard of every run ever made, and still a delay in which mixed reads pass. |
| Every read asks every shard | Right for a scan, which does so while it opens its streams. A point read would need a quorum check on each shard. |
| Cache the verdict for some time | Correctness would depend on how fast disks can be restored. |
| **A point read reuses the verdict while its replica reports the same generation and reopening** | Chosen. All records that pass belong to one checked history. |

A restore of all shards leaves them consistent, so no check of one request can see it. An export that resumed across one joined two
branches. The header that a client compares now names the last generation that began below the export's last step.

A shard that lacked a run was taken for a deletion, and the status answered "does not exist". A deletion hides the catalog entry first,
so a second read of the catalog tells the two apart.

The first version read every lineage through its shard's quorum. With two of five servers down, it answered 503 for snapshots and records
that the remaining replicas held (`reads_without_a_majority`). Now any replica supplies a lineage, as it supplies a record, and only a refusal
needs the quorums. A verdict also ends with the routing table, since a restored shard loses its leader. Before that, a server kept serving
single records of a mixed canceled run.

- A shard with no running replica is not compared, so the other shards' records are served although it may return on another branch.
- A scan that allows unsaved steps is not protected against a restore of all shards between its requests.
- A proposal that the network delivers twice, before and after a rollback, could open two branches under one number.

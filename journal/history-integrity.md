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
- A shard that is restored twice under one coordinator, first to a state with every step that the coordinator had seen and then to a
  later state of the abandoned branch, is caught only if its clocks are inconsistent.
- A completed run is checked when a coordinator starts, by `resume` and `rewind`, and when a status request finds a step missing. A shard
  that is replaced under a live coordinator by a complete one of another branch goes unnoticed until then. A canceled run is never checked.

# Scrubbing

[Digests](digests.md) have since replaced the comparison of replicas that this entry describes.

## The problem

At eff135c, damage was found only by the read that hit it, and most of a finished step is never read again. An independent check flipped
one bit in a leader's blob file and then replaced the other servers. Every new replica copied the bad block while the cluster said
`healthy`. The cases `bit_flip_then_new_servers` and `bit_flip_then_new_followers` reproduce that: before the repair existed, the first
ended with two of the three new servers down, and the second with the flipped bit on a rebuilt follower.

## Two kinds of pass

Block checksums catch what happens to a file after it is written. They cannot catch a replica that wrote the wrong thing, through bad
memory or a bug. Comparing content catches that, but reads through Pebble's block cache, which hides damage on the disk, and never touches
the log or the manifest. So there are two passes: each server verifies its own files, and each shard's leader compares the replicas.

A verification first ended at its first finding, on the guess that the repair replaces the whole replica. It replaces only the damaged file.
With `-seed 2`, `random_bit_flips` and `bit_flips_during_copies` found a second flipped bit in a cluster that was `healthy` after a scrub.

## Comparing replicas that keep changing

| Option | Why not, or what it costs |
| --- | --- |
| A log entry makes every replica hash a snapshot at one index | A paced pass would pin its snapshot for an hour and lose it at each restart. One entry for each range avoids that, but an idle cluster would then write to its logs forever, and copies of its directories taken a minute apart would be different histories. Not built. |
| A running hash that `Apply` maintains | It describes what a replica meant to store, and reads nothing back. It also adds work to every step. Not built. |
| Each replica hashes a key range at whatever index it has, and says which state it read | Chosen. No entry and no format change. A range that is being written can be compared only if the replicas happen to be in the same state. |

Equal checksums need no argument. Unequal ones are evidence only if the two states must have equal content: the same applied index, or the
same run and rewind with either the same count of saved steps or a range below the lowest clock. A replica is divergent if a majority
contradicts it in that sense, twice in a row. `TestCorrectReplicasHaveNoMismatchAtAnyLag` checks the rule on random logs, and every simulated
seed ends with a comparison of its replicas.

Three first attempts were wrong:

- **Counting equal checksums as a majority.** If A is at index 10, and B and C are at 11, then A and B may agree only because B failed to
  apply entry 11. Each vote must come from a state that is comparable to the accused replica's.
- **Rebuilding at the first difference.** If A is wrong in one range and B in a later one, A may be rebuilt from B, and the two then outvote
  C. Now the pass runs to its end, without pauses, and a replica is rebuilt only if a majority agreed in every range.
- **Skipping a range that changes.** A small running run is a single range, so `divergent_majority` saw a scrub pass a replica that the test
  had changed. Such a range is now split at the run's lowest clock.

The first two were found by reasoning, and have unit tests.

## Which store has voted

At first, votes and findings belonged to a node id. A review found three consequences. A checkpoint of a wrong leader voted with it, and the
correct replica was rebuilt. A store that was replaced during a pass was rebuilt for the content of its predecessor. And a divergent replica
that restarted during its rebuild served again, in a `healthy` cluster, because only its memory held the finding.

Each answer now names its store by Raft id and state directory. A store from a checkpoint counts toward a majority only after a pass in which
all voters agreed with it. A report names the store too, so it can be saved in `SCRUB` and repeated at each start. The cost is a conflict for
the operator where the third replica really is the wrong one, but one original against another cannot be decided.

## Pacing

A limit in bytes a second is wrong for every disk but one, and ignores that small records cost far more CPU time for each byte. Instead, a step
that took d is followed by a pause of 49 d. That bounds both the core and the disk at 2%, and backs off by itself when load makes steps
slower. A leader is charged the read time of all replicas. `cluster scrub` gets 5%, which is 1.25% of a server with four cores, and no limit
on a server that has applied nothing for 10 s. Passes are 10 s apart, plus 1 s for each MiB, so that a large disk is not read continuously.

Three things could have kept a pass from ending:

- A run that grows faster than it is read. The cursor records the run's highest step when the pass reached it.
- Restarts and elections. Cursors are saved in the file `SCRUB`, and servers pass on the cursor of each comparison.
- Restarts that interrupt every round at the same point, so that the last tasks never get a step. The order of each round is random.

`TestPassesEndDespiteFrequentRestartsAndElections` restarts all servers every 2 s of virtual time. It found the third problem, and then an
overflow in the fix, with which the cursors were never saved.

A request is soft state that the command repeats. So a restarted server learns of it again, Ctrl-C needs no message, and two operators share
one pass.

## Cost and duration

Build 15213cd ran all of `daily` in 449 s, with 3 shards and 24 x 64 slots at time scale 0. The 3 servers and 4 worker machines were 8-core AMD EPYC
virtual machines with 32 GiB. That left 19.2 GB of files on the three servers together, and 18.4 GB of content to compare. Two idle scrubs took 57.8 and 47.6 s.
The page cache was not dropped before them.

Towns then ran on the same cluster, with and without a concurrent `cluster scrub`, in the order ABBA. Every record equaled that of lockstep.

| Town | Without, s | With, s |
| --- | --- | --- |
| `festival`, 40 steps, 100 x 200 slots, time scale 0.25 | 53.47, 53.62, 53.47 | 53.55, 53.69, 53.48 |
| `town`, 120 steps, 24 x 64 slots, time scale 0 | 22.0, 22.6, 22.9, 21.4, 22.9, 21.9, 23.9, 21.8 | 23.6, 22.0, 21.8, 23.2, 21.8, 23.5, 23.6, 21.7 |

The first costs 0.1%, against a target of 2%. The second costs 1.0% with a standard error of 1.9%, so it neither shows nor refutes the target. The
background scrub ran in both columns, and its own cost was not measured. A request expires after 10 s, so up to 4 s of it overlapped the next run.

No scrub under load ran to its end. In their first 25 to 62 s, eleven of them compared 3.6 to 6.2 MB/s, which extrapolates to 50 to 90 minutes for `daily`.
The estimate had been 25 minutes. The comparison is the slower pass: the files were verified at about 30 MB/s in total. These samples may include the towns'
smaller records.

## Bit flips on separate machines

Six runs of 60 agents under `test/faults/cmd/observe`, two each on 15213cd, e1ae3e0 and 03ac1c1, had 186 bits flipped, synced and dropped from the page cache.
They covered eleven kinds of file on running and killed leaders and followers, all replicas at once, sources and targets of moves, and both sequences from
[the problem](#the-problem). A `cluster scrub --fast` followed each flip, except before the replacements and moves. No wrong byte was served, no step was lost, no call
was repeated and no server stopped. Each run ended `healthy` with a clean scrub, and saving paused for at most 0.81 s.

Two more runs on five replicas mixed 49 flips with 26 frozen disks, 53 kills and 80 power losses, partitions and pauses of servers and workers. They also passed,
with a longest pause of 2.04 s. They repeated 466 of 208,028 calls, which was not bounded, since workers failed too.

## In the simulation

Seeds from 6,000,000,000 flip real bits in Raft logs. A record store's bytes depend on Pebble's background jobs, so there the simulation only
marks a store as damaged or lost, and the fault harness flips the bits.

Two of the first three planted bugs survived 495 seeds. One takes damage for an interrupted write. The fault spares a log's last write, and
recognized it by exactly that outcome, so it skipped every flip that would have shown the bug. It now fails if a log keeps its Raft id after
losing more than one write. The other bug keeps the flushed index when an older checkpoint replaces a lost store. That needs a lagging third
replica, without which the log is already truncated past such a checkpoint. Even then, a crash only makes the replica fetch its store again,
which no oracle forbids in a seed with corruption. `TestOlderCheckpointLowersTheFlushedIndex` catches it instead.

## Limits

- A replica with wrong content in intact files serves it until a comparison has ended, and a new replica can copy it meanwhile. If all correct
  replicas are replaced by such copies within one pass, nothing shows the error.
- The run metadata of a busy shard is compared only when the replicas answer at the same index.

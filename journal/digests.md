# Digests instead of comparisons

**Problem.** Checksums show a changed block or value, but not a key that is missing, or that a rewind should have deleted. The fourth release
found those by comparing replicas, and then had to guess which side was right. Each wrong guess had added a rule: copies do not count toward a
majority, a sender waits 15 s for a voter, a receiver compares for 5 s, a repaired store stays marked until every voter has answered, a list of
messages waits 1 s for a second replica. A copy that was made while the third server was down still lost a record, with the cluster `healthy`,
and one read of that record halted every replica of the shard.

**Decision.** `Apply` computes a count and a sum of hashes for each bucket of keys, and writes them in the same batch. Content that differs from
its digest is wrong, whatever the peers hold. The sender of a checkpoint checks no content, and a scrub asks no other server.

## What a bucket is

| Keys | Bucket | Why |
| --- | --- | --- |
| Records, summaries | Run and step; a span counts at its first step | A rewind deletes whole steps. Nothing depends on the number of agents or on what a payload means, so agents can come and go, and payloads can be compressed. |
| Messages | Run, recipient and step | Every inbox read must verify its buckets, since a missing message leaves no gap. With the planned bucket of a recipient and period, it would read up to 128 steps to return one, and a rewind would have to edit digests. Both forms write one digest for each batch and recipient. |
| All others | One key | They are overwritten, and staging is repeated. An additive digest would need the old value, and would stay wrong for good if that was lost. The commit repeats each operation of its batch on the digests, so a new prefix is covered without further code. |

Rejected, by reasoning and without a prototype:

- **Pebble's merge operator**, which would spare `Apply` any state. Its operands depend on the batch boundaries, so replicas would differ bytewise.
- **Reading each digest when the write buffer is committed.** A damaged block would then fail a commit of updates that are already published.
  `Apply` keeps the digests of unfinished steps in memory instead, and reads each at most once.
- **A checksum that is seeded with the rewind.** It would reject a discarded record at no cost, but every reader of a value would need its run's
  history, and data that was rewound before the upgrade would not have it.

**The total.** My first version had no digest above the buckets. I took the loss of a whole bucket together with its digest for too unlikely,
since they are in different files. The simulation, which prefers to delete the last key of a prefix, did just that in 2 of its first 800 seeds:
many buckets have one key, and a fault that drops the ends of tables would hit both. Each run now has the sum of its digests. A repair takes the
digests that the store lacks from any peer, and then their buckets.

**A lost total.** `Apply` used to continue an absent total from zero, and only a peer with equal records could correct it. In one of 300 later seeds such a store was copied
to both other replicas before a scrub reached it, and the shard stayed corrupt for good with all its data. `Apply` now halts if a run has digests but no total, and the repair
computes an absent total from the digests, after it has taken any that a reachable peer has.

## Which reads verify

A record with a checksum is correct unless a rewind has deleted its key, and a missing one leaves a gap. So the usual read verifies nothing more.
A value without a checksum, or a step that a rewind has discarded before, makes the read verify that whole step. Steps above 16 KiB are remembered
until a flush or compaction rewrites them. My first plan remembered every step for the life of the process, and would have failed the old test
that adds a discarded key after a first read.

Scans that skip the steps without a key, as a backup's does, used to count their steps only at the end, and only unless they were resumed. A
client resumes after the last record that it got, which could be past the gap. They now compare each step's count before they send it.

A key that is missing in a run's unfinished steps hides an agent's clock. Reopening that run, as each new term does, needs no clocks. To save a
record, extend or rewind it, `Apply` still halts, because it could not tell a duplicate from a new record. The leader has then read that key, so
the halt ends with a repair. A peer that is ahead has more records than the store had, and the store's digest picks the right one among them.

## Repair

A peer whose bucket matches its own digest takes precedence over the local digest, because that may be what was lost. Only such a peer can make a
store delete a key. The opposite order would delete a correct message whose digest is missing. If every peer is corrupt too, the store adds the
peers' keys and accepts the result only if it matches its digest.

## Copies

Verifying before the installation would put a pass over all content between a lagging voter and its quorum. The receiver installs at once and
verifies in the background. Meanwhile it reuses the rules for a damaged replica, the cluster is not `healthy`, and it keeps its old store.

## Old data

A digest that is computed from content covers that content's errors too. So the replicas sum all digests at one log entry, and must all agree.
I rejected rebuilding a minority: the fourth release could leave two copies of one wrong replica, which is the guess that this change removes.
The price is that an operator must resolve corruption that dates from before the upgrade. The pass runs in the background, because a store of
500 GB would otherwise keep every server down for as long as it takes to read, and could not be repaired on the way.

My first version took the digests of messages from the index, and verified no read ahead of the pass. A tester showed the result: an old replica
that lacked messages served empty inboxes, and a fork through it lost them for good, which the fourth release had prevented. Those digests now
come from the senders' records, so the replica repairs itself, and a read ahead of the pass derives them on demand.

A replica that had lost a run's metadata also went on denying that run after the conflict was known. One outside a majority now neither serves
nor leads, but keeps its data. One whose unfinished steps had a gap reopened itself without end, since its digests matched. It now takes a
peer's checkpoint.

**Serving before the comparison was wrong.** A replica with a changed record or a missing catalog entry answered from it during the pass. It now
serves only once a majority of the voters have its sum, which its header records, so two of three suffice. That deleted the check of messages ahead
of the pass. The cost is an outage at the upgrade, as long as the pass: a first command on a store of 61 MB took 2.3 to 4.2 s on a loaded machine,
and a second one 0.3 s. Comparing each read with a second replica would avoid that, but is the mechanism that digests replaced. Two consequences:

- `outstep run` would have timed out after 30 s and stopped the servers. A response header now restarts a command's timeout while the pass advances.
- A record that is corrupt on every replica stops every pass, and the shard could then not even delete that run. Such replicas serve unconfirmed.

## A message that is lost with its digest

An empty bucket has no digest, so an inbox read took that pair for no message. A fork's carried messages were in no total at all.

| Option | Why not, or cost |
| --- | --- |
| Derive the digests from the senders' records on each read | An agent that slept for 500 steps would read 500 steps of everyone's records. |
| A third key for each recipient and period | It costs about 3 µs for each message, and can be lost with the other two. |
| **Compare the run's total before the read** | The total cannot vanish unnoticed, because the records' digests remain. |

Files are immutable, so the comparison holds until a flush or compaction rewrites those digests, and the sum of a finished period until its own are.
`BenchmarkVerifyMessageDigests` has 1.44 million messages in 4.5 periods. The comparison took 236 ms after a start and 23 ms after a flush, on a loaded
machine. So the first inbox read after a start costs about 0.16 s for each million messages of that run on the shard.

A planted bug that skips the comparison was not caught within a few minutes of seeds, so I dropped it. Unit tests cover each period and carried messages.

## A single key that is lost with its digest

A run's name, an input's index entry or any other single key looked absent then, and an overwritten one showed its previous value.

| Option | Why not, or cost |
| --- | --- |
| One total of all such digests | A run can have 10^7 inputs with three or four keys each. The first read after every flush would sum them all. |
| A total for each range of steps | The index by agent is not ordered by step, so a range would not be one scan. |
| Sums of small ranges in memory only | A start or a failover would read every input's digests. |
| A total of the keys without their values | It needs no old digest, but misses a value that reverts together with its digest. |
| **A stored tree of sums with three levels** | A commit reads the old digest and totals, unless it has them in memory. |

I had rejected reads in a commit, because a damaged block would fail updates that are already published. The commit now writes a malformed total
instead, which fails its readers until the repair computes it again. Carried messages moved from the run's total into the tree, which deleted their
special case. A lost digest or total alone is restored without a peer, since the level above confirms the content.

On a heavily loaded machine, `BenchmarkInputs` took 0.1 ms to add an input to 100,000, and the first read after a flush 15 ms instead of 0.2. I have no figure from an idle
machine, nor one for `BenchmarkApply`.

Request ids are stored in little endian, because clients may count them up, and would otherwise put all of them into one range.

## Backups

A backup needed no new format. Its scan now verifies what it reads, and the file's own checksums and its cut verify the rest.

## Measurements

All ran on a 32-core machine with a load average of 100 to 400 from other work, so small differences mean nothing.

`BenchmarkApply` with two threads, in µs of CPU time for a record of 150 bytes of output, flushes and compactions included. The commits alternated.

| Case | Fourth release | With digests |
| --- | --- | --- |
| One run of 20,000 agents | 2.63, 2.71, 2.78 | 2.64, 2.65, 2.86 |
| 200 runs of 100 agents | 2.54, 2.70, 2.71, 2.74, 2.81 | 2.59, 2.65, 2.78, 2.91, 2.96 |
| A message in every tenth record | 2.55, 2.61, 3.09 | 2.96, 3.41, 3.61 |
| A message in every record | 4.53, 4.89, 5.51 | 7.31, 7.99, 8.48 |

An earlier series of the second case gave 2.44 to 2.46 against 2.81 to 3.32. One file for the digests of all runs changed nothing there.
**A message to a new recipient costs about 3 µs more**, because its digest is a second key for Pebble. In return, an inbox is read from one replica
instead of three. Packing the digests of a step's recipients into one value would avoid that, but its bucket would no longer be a range of keys.

A voter that had missed 160 records of 900 KB, in a shard of 0.9 to 1.3 GB, took this many seconds from its start:

| Commit | Until it was ready | Until the cluster was healthy |
| --- | --- | --- |
| Third release | 1.77, 2.67, 2.24, 2.26 | The same |
| Fourth release | 6.29, 6.60, 6.39, 7.47 | The same |
| With digests | 2.37, 2.22, 2.56, 2.55 | 4.36, 3.93, 4.62, 4.82 |

That verification used one core, and the third release does not verify content at all. It now divides the steps among three quarters of the cores.
These are the seconds until the cluster was healthy, on an idle machine, with the commits alternating:

| Shard, and the receiver's cores | Third release | Now | Of which verification |
| --- | --- | --- | --- |
| 700 records of 900 KB, 8 cores | 1.59, 1.66, 2.43 | 1.94, 1.99, 2.57 | 0.26 to 0.31 |
| 860 such records, 2 cores | 2.00, 2.67, 3.33 | 2.86, 3.40, 4.57 | 0.70 to 1.84 |

I blamed the sender's checks of its files, but a later series that timed each phase shows otherwise. It had 860 such records (583 MB), 8 cores, and a disk that wrote about 344 MB/s:

| Commit | Copy | Until it was ready | Until the cluster was healthy |
| --- | --- | --- | --- |
| Third release | 1.98, 1.33, 1.34; 2.58, 1.38, 1.34 | 2.51, 1.98, 2.02; 3.24, 2.00, 2.07 | The same |
| Verification after the installation, beside the first three | 1.55, 1.32, 1.32 | 2.28, 2.02, 1.89 | 3.12, 2.51, 2.41 |
| Verification from the end of the copy, beside the last three | 1.20, 1.27, 1.32 | 1.74, 1.96, 1.90 | 2.49, 2.41, 2.31 |

The copy is limited by the disk, and the replica votes and serves as soon as in the third release. The cluster is healthy about 0.4 s later, which is the comparison with the digests and
its report. That cannot begin before the store opens, and the third release has none. Starting it earlier gained about 0.1 s, which is within the spread.

| Lines without tests | Fourth release | With digests |
| --- | --- | --- |
| Repair, copies and comparisons | 2,897 | 2,093 |
| Scrub | 992 | 628 |
| Digests: writing, verifying, totals and migration | 0 | 1,006 |

A later count covers bootstrap and recovery too. It is `wc -l` of the Go files other than tests, in whole packages where possible:

| Files | Fourth release | Now |
| --- | --- | --- |
| `storage/{consensus,placement,datadir,raftlog,replica}` | 12,590 | 12,272 |
| `server/{scrub,health}` and `cli/cluster*` | 1,940 | 1,667 |
| The store's files for damage, comparison, repair and verification | 2,358 | 2,069 |
| **Together** | **16,888** | **16,008** |
| The store's `digest*`, `bucketreader` and `verifiedranges`, of which 240 migrate old data | 0 | 1,173 |

With the digests themselves, the code had grown by 293 lines, and the range totals and later fixes have added about 480. I found no further inference that a fact has replaced.
`placement/relocation.go` tells a move from a rehearsal on copies, which [no command states](init-and-recover.md#what-was-deleted-and-what-was-not).

## Limits

- If a range total differs and no peer has the same applied index, the repair falls back to a peer's checkpoint. A store without peers then fails
  every read below that total, such as all lookups by name, because it cannot tell which key it lacks.
- A replica that applies the log wrongly, as after a bit flip in memory before the hash, has matching digests. The comparison of replicas would
  have found that. The simulation still compares replicas key by key, which guards against a nondeterministic `Apply`.
- Content that was wrong before the upgrade is served if a majority has it, or if damage that no replica can repair prevents the comparison.
- A table with a block that no replica can read is still not repaired elsewhere, and its shard cannot move. Replacing a part of its range would
  drop the readable keys around that block. A table that is lost whole has none, so it is now refilled as far as the peers reach.
- The first read of a step that a rewind has discarded before reads all its records, even for a failover that needs only summaries.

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

## Limits

- Until a scrub has compared the run's total, an inbox read omits the messages of a bucket that has lost its digest too.
- A replica that applies the log wrongly, as after a bit flip in memory before the hash, has matching digests. The comparison of replicas would
  have found that. The simulation still compares replicas key by key, which guards against a nondeterministic `Apply`.
- Until the migration has reached them, reads of old data are not verified.

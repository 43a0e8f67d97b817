# Repairing corrupt replicas

[Digests](digests.md) have since replaced the comparison of replicas that this entry describes.

## The problem

One bit flipped in a leader's blob file, followed by a routine replacement of the servers, destroyed saved steps. A checkpoint's checksum was
computed from the bytes that the sender read, so it certified the damage. Every new replica got the bad block, and reading it stopped the server.

The goal: no step is lost while any replica can read it, even if all replicas are damaged in different places.

## Options

Only the last one was built. The others were rejected by argument.

| Design | Assessment |
| --- | --- |
| Discard the replica, and fetch a checkpoint | Needs an intact replica. It remains as the fallback. |
| Build a new store from whichever replica can read each range | Needs snapshots at one applied index, which a replica that cannot apply never reaches. It rewrites the whole store for one block, and needs twice the space. |
| Fetch the damaged file or block from a peer | Replicas flush and compact independently, so they have no file in common. |
| Parity for every file | Repairs a flip without any peer, but no lost file or long burst. |
| Refill the keys of the damaged file in place | The cost depends on the damage, and the store keeps serving. |

A refill needs no common index, because records are immutable between rewinds. `store/salvage.go` has the rules. The store applies nothing
while it reads a range, so its own clocks say which of a faster peer's records belong to it. A table is replaced with `IngestAndExcise`, which
does not read it. A blob file's values are written again, and a compaction drops the references. Excising every table that refers to a blob
file would have been one mechanism less, but one table can refer to gigabytes of values.

## Wrong guesses

**"Every key can come from a peer."** Metadata cannot, since it changes with the index, and neither can the manifest. Less obviously, nor can
the keys above a run's lowest clock after a restart: the clocks that select a peer's records are loaded from those very keys. At first only
the manifest and tables of up to 128 KiB had a second local copy. In the property test, whose runs were then mostly unfinished steps, 10 of 24
seeds left a replica unable to repair itself. The clocks could be derived from the unapplied log, but a repeated record makes that ambiguous. Now
every flushed or small table is written twice, and the unsynced copy is deleted unless it has metadata or unfinished steps. A compaction's large
output is copied afterwards, if it has those. Blob files, which have most of the bytes of large records, are written once.

**"A failed compaction returns an error."** Pebble v2.1.7 panics in a background goroutine when its rewriting of a blob file meets a bad
checksum. Checking the blocks below Pebble, and returning a plain I/O error, only changed the panic to `Release called on a BufferPool with
in-use buffers`. So that rewriting is off, and the repair's own code also frees the values of deleted runs.

**"A manual compaction ends."** On real processes, a repair hung in 3 of 4 runs with a damaged blob file and a damaged table. Pebble retried
the table's automatic compaction about 30 times a second, and prefers that to the manual one for which the blob file's repair was waiting. That
wait now ends as soon as any table is known to be damaged, and tables are repaired first.

**"`IngestAndExcise` is atomic."** It is on the disk. But a new iterator can see the range excised before the ingested keys are published.
Without a guard, two readers hit that within 0.05 s, and the missing record halted the store. A read that overlaps an ingestion now fails, and
its client asks again.

**"An excise touches only its range."** It splits each table that crosses a bound, and seeks to that bound to find what remains. Pebble v2.1.7
takes a failed seek for the end of the table, and drops the rest. So repairing one table lost keys of a second one whose damage was not yet known.
A fault case that damages all tables of the message index lost three messages on one replica that way, in 1 of 4 runs. Only the next scrub noticed.
A repair now verifies the tables that it will split, and replaces a damaged one as well. If one fails during the excise itself, the store halts as
invalid. Probing the bounds with an iterator would be cheaper, but that skips the blocks under a range tombstone.

**"A damaged manifest fails to open."** Pebble takes an invalid record for the end of the manifest, opens an older version, and deletes the newer
files. The two copies are therefore merged before Pebble reads one. `OPTIONS` has no checksum at all, and is simply never read.

## The Raft log

Cutting the log at the damage and retiring the Raft id is safe for one replica. With three damaged logs after a crash, it loses every entry
after the last cut, although each is readable twice. So the log keeps its holes. The vote and the end of the log are in the last frame, and the
terms are in the history, so the member has forgotten no promise, and an entry's data can come from any log with the same index and term. The
log is never rewritten: the store flushes, the log is truncated past the damage, and the segment is moved away.

Damage to the last frame looked like a torn write, and dropped an acknowledged entry unless a reachable peer remembered it. Retiring the id
after every torn write would make a power loss on two servers wait for the third. A second fsync would double the latency of a commit. Instead a
32-byte mark is written after the fsync, and is not synced itself. It costs one system call, and is lost only with the power.

## A store that cannot apply

Its replica keeps its Raft id, votes and acknowledges, so the quorum does not shrink during a long copy. It skips the entries to apply, and
applies them to the checkpoint afterwards. A Raft snapshot could not do that: the library ignores one below the commit index.

## Copies on slow disks

With fsyncs of 300 ms, a store of under 1 MB took 25 s to move, and then over 30 s, because every round of the copy lasted longer than the one
second that ends it. The manifest's copy adds an fsync to each flush, but the rounds were useless anyway. A round of at most 2 MiB is now the last.

## Checks

`go test ./internal/storage/store -run BitFlips -repair-seeds 400` damages three stores at different indexes, with one to three flips each,
and compares every key afterwards. In 7 and 8 seeds of two runs, a key was unreadable on all three, which the test confirms key by key; the stores are small, and
a flip in a footer or index loses a whole file. All other seeds ended with three intact stores.

Eight safeguards were removed in turn, and a test failed each time: verification by the sender and by the receiver, the sync mark, the
retirement of the id, the three rules for a peer's pages, and the guard around an ingestion.

Simulated power loss before each write of a repair and of a deletion (`store/powerloss_test.go`) lost no record, but exposed two missing syncs.
The kept file was not durable when its original was replaced. And Pebble does not sync the directory between a new manifest and its marker.

## Cost without a fault

`strace` of `BenchmarkRun -steps 150 -stores 3`, one run each. Sizes are MB passed to `write`.

| Record size | Version | Tables | Their copies | Blob files | Syncs |
| --- | --- | --- | --- | --- | --- |
| 300 bytes | eff135c | 61 | | 907 | 395 |
| | Now | 61 | 61 | 907 | 471 |
| 100 bytes | eff135c | 761 | | | 210 |
| | Every table copied (49c67b5) | 748 | 748 | | 231 |
| | Now | 704 | 483 | | 231 |

A write of the log has one `fdatasync` as before, and two calls of `pwrite` instead of one.

## A table that no replica can read

Pebble excludes the inputs of a failed compaction for a while, but not in level 0. There its retries used 80% of a core, and each retry
took in the newer tables, until 100 overlapping ones stopped all writes, including the deletion of the run. The failed read now waits up to 5 s,
which left 3% to 5% of a core after half a minute, and Pebble's limit on level 0 is off. That first left a healthy store without
backpressure, so `Apply` now enforces the same limit of 100 sublevels itself, except while damage can block compactions.
Each futile repair also flushed the store and copied the table's readable
keys while nothing was applied. It now asks for the lost key first.

## Limits

- A block that no replica can read keeps all of them marked as corrupt until its run is deleted. Meanwhile no checkpoint can be sent, and a store
  that halts for other damage stays halted until its server restarts. If the block is in a table, deleting other runs frees no space.
- If a table with metadata or unfinished steps is damaged together with its copy, the replica needs a peer at the same index, or an intact one.
- A store that cannot be opened supplies nothing to its peers.
- Of known damage, only a divergence is stored. After a restart, a read or the next scrub finds the rest again.

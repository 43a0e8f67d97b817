# Writing records

A run saves 10^8 immutable records, in nearly ascending (step, agent) order. Each replica must apply 100,000 records/s of 300 B,
write 8 KiB records at close to its disk's rate, and not slow down as it fills.

All figures are from `BenchmarkRun` in `internal/storage/store`: one store, `GOMAXPROCS=6`, batches of 500, shuffled agents spread over 10 steps,
on a 32-core AMD EPYC virtual machine. "Prose" is random excerpts of Newton's *Opticks*. The load average was between 10 and 560,
so **rates varied up to threefold between repeats**. Sizes repeated to within 1%, and CPU time, which includes generating the records, to about 30%.

## Design

- **No write-ahead log.** The Raft log already is one. The applied index travels in each batch.
- **Clocks are in memory and are not stored.** "First write wins, next step only" is one comparison with an array element, so applying
  reads nothing. Storing a clock per agent would double the keys written. Only the lowest clock is needed from disk, and the others are rebuilt
  from the keys above it: 110 to 310 ms for 64 steps of 20,000 agents.
- **Group commit without a timer.** A result is proposed at once while fewer than 4 entries are unapplied. Otherwise results from all streams
  are merged, up to 512 KiB. On a real leader at 44,000 steps/s, receiving, validating and proposing took 3% of its CPU, applying 9% and flushing 5%.

## Compression

Stored bytes per record byte, and CPU µs per record. One run each.

| Codec, block size | 300 B prose | 8 KiB prose | 8 KiB random |
| --- | --- | --- | --- |
| None, 32 KiB | 1.05, 5.0 | 1.01, 34 | 1.01, 53 |
| Snappy, 4 KiB (Pebble's default) | 0.84, 6.6 | 0.60, 65 | |
| Snappy, 32 KiB | 0.71, 6.5 | 0.54, 55 | 1.01, 57 |
| MinLZ, 32 KiB | 0.78, 7.1 | 0.59, 73 | |
| Zstandard 1, 4 KiB | 0.63, 11.3 | 0.43, 139 | |
| **Zstandard 1, 32 KiB** | 0.54, 9.4 | 0.39, 93 | 1.01, 70 |
| Zstandard 3, 32 KiB | 0.51, 10.9 | 0.37, 111 | |

Disk space limits a long run before CPU does, so we took 36% less space than the default for 3 µs. Pebble's presets use Zstandard only on the lowest
levels, which would do nothing here: a blob file is written by the flush and keeps level 0's codec. Without cgo, 300 B prose takes 0.56 and 10.3 µs.

A flush compresses on one core, so with 8 KiB prose it is the limit. Commit 20574ab wrote uncompressed whenever several memtables were waiting:

| 8 KiB prose, two runs | Records/s | Longest apply | Stored |
| --- | --- | --- | --- |
| **Always compress** | 14,300; 23,100 | 1.6 s; 1.0 s | 0.39 |
| Skip while behind | 33,400; 38,100 | 0.4 s; 0.4 s | 0.85 |

We removed it in bb7f580. A slow disk also makes memtables wait, and would then be given twice the bytes. Each shard has its own flush,
so more shards raise the same limit. Random 8 KiB records ran at 84, 211 and 249 MB/s, while `dd` with a final sync reached 266 and 430 MB/s.

## Other settings

| Change | Effect by itself | Kept |
| --- | --- | --- |
| Separate files for the header and for each run | 8.8 to 7.8 µs a record. The header is in every flush, so a new file used to overlap all older records. | Yes |
| Never rewrite blob files (reference depth 10 before) | 8 KiB over 30 steps: written bytes 1.27 to 1.04. Scans went from 24 to 57 µs a record, and back to 22 with 32 KiB blocks. | Yes |
| Keep 300 B values in the tables, expecting faster scans | Scans did not gain. Written bytes 0.90 to 1.82, and opening 0.24 to 1.9 s, because reading the keys now reads the values. | No |
| 16 memtables of 16 MiB instead of 4 of 64 MiB | Skiplist insertion is a third of the write CPU. Total CPU fell 6% and 12%, within the noise, for four times the files. | No |
| Reuse the batch and feed buffers | They were 15% of the bytes that a leader allocated. The time saved was not measured. | Yes |

## A write buffer, and smaller files below level 0

With 1,000,000 agents, a server that did not coordinate spent 16% of its CPU time on memtable insertions and 14% on compactions.

- An entry's few hundred records are far apart in the skiplist, even when sorted. Pebble reuses its position only if no key lies between
  two insertions, so sorting helps through the CPU caches, and only as much as the batch is dense. Small records now wait in a buffer.
- Each flush overlaps the run's last file in the next level, which had up to 128 MiB and was rewritten at every second flush.

All variants of one table ran side by side, at a load average of about 200. `BenchmarkRun -agents 83000 -steps 70 -spread 2 -stores 3`, one run:

| Write buffer | None | 1 MiB | **2 MiB** | 4 MiB |
| --- | --- | --- | --- | --- |
| CPU µs a record | 8.8 | 7.8 | 7.4 | 6.9 |

A larger buffer delays the entry or the read that commits it for longer. Next is the replayed Raft log of
`scale/million-daily.yaml --agents 83000 --steps 170`, with memtables of 21 MiB. Its flushes wrote 89 MiB of tables. One run:

| Buffer | File size, MiB | `L0CompactionThreshold` | Compacted, MiB | CPU s to write | CPU s for 10 snapshots |
| --- | --- | --- | --- | --- | --- |
| No | 128 | 4 | 279 | 25.5 | 4.5 |
| Yes | 128 | 4 | 269 | 23.8 | 4.7 |
| Yes | 128 | 8 | 152 | 19.4 | 5.2 |
| **Yes** | **8** | **4** | 102 | 16.9 | 5.0 |
| Yes | 8 | 8 | 82 | 16.0 | 5.4 |
| Yes | 16 | 16 | 66 | 14.8 | 6.1 |

The threshold stays, because 8 also made the snapshot of one `BenchmarkIdleRun` over three times as slow. The file size is half a memtable,
at least 8 MiB. With 8 KiB records that left 123 tables instead of 35, at the same CPU time for writes and scans.

gRPC's buffer pool also has every power of two again, since zeroing its 1 MiB buffers was 2.6% of a server's profile. That was not timed
alone. Server CPU in µs a step with all three changes, side by side on the loaded machine, every record checked:

| Scenario | de8214a | 7c99dd3 | Changed |
| --- | --- | --- | --- |
| `scale/million.yaml --agents 250000 --steps 6 --shards 3`, 2 x 512 slots | | 81, 112, 108 | 69, 98, 92 |
| `festival.yaml --steps 10 --time-scale 0.5`, 8 x 500 slots | 139, 147 | 141, 148 | 128, 136 |
| Its largest server, MiB | 462, 459 | 511, 513 | 457, 449 |

Six planted faults in the buffer each fail a test: no commit before a deletion, a rewind, a flush or a run's load, an off-by-one step, and
uncounted duplicates.

## Many active runs

With 1,000 runs, compactions took a quarter of a follower's CPU time after one minute. Each flush then has keys of every run, so it overlaps the whole next level,
which could hold 1 GiB. `BenchmarkActiveRuns -records 4000000` is four minutes of one of three shards at 50,000 calls/s. Each row ran once on a loaded machine.
The last column is `BenchmarkRun -steps 500`, which has one run.

| Files for the 16 latest runs | `LBaseMaxBytes`, MiB | CPU µs a record, by quarter | Tables written | Compacted, bytes a record | Compactions of one run read, MB |
| --- | --- | --- | --- | --- | --- |
| Always | 1,024 | 26, 33, 44, 52 | 10,000 | 239 | |
| Always | 16 | 25, 32, 31, 33 or less | 9,300 | 79 to 92 | |
| Up to 64 unfinished runs | 1,024 | 15, 24, 35, 46 | 2,800 | 219 | 192 |
| The same | 256 | 15, 17, 21, 17 | 1,500 | 121 | 192 |
| **The same** | **128** | 13, 18, 17, 14 | 1,300 | 95 | 192 |
| The same | 64 | 13, 17, 16, 13 | 1,100 | 73 | 215 |
| The same | 16 | 14, 16, 19, 22 | 1,100 | 84 | 311 |

Among 1,000 runs, the 16 latest are a random sample, and split each flush into 53 tables, whose creation was a third of the profile.
Wrong guess: that the level's size counts only tables, at 10 bytes a record. It includes their blob values, so 16 MiB is less than one flush.
An `L0CompactionThreshold` of 16 gave 13, 20, 21 and 20 by itself, but it slows snapshots, and Pebble cannot change it while it is open.

## The cost of fencing

Noisy trials suggested that generations had cut the apply rate by up to a fifth. Three alternating runs of `BenchmarkRun` (100 steps, tmpfs,
a loaded machine) gave 319,000 to 359,000 records/s before and 319,000 to 349,000 after. In their profiles, applying commands took 0.30 µs a
record before and 0.33 µs after, and Pebble's commit 2.3 and 2.4 µs. So the added checks cost about 1% of `Apply`.

## Full size

20,000 agents, 5,000 steps, 300 B prose, one run: 202,000 records/s overall, 179,000 in the first tenth and 332,000 in the last. That difference
is the machine's load. The better evidence is CPU per record: 9.6 µs, against 9.8 and 10.2 for 100 steps. Written bytes were 0.59, against 0.58.
The longest apply took 0.55 s, reopening took 177 ms, and the process peaked at 743 MiB.

## What the tests found

- **Deleting a run freed no disk.** We expected a range tombstone to suffice, but an idle store still had the files after 60 s. The store then
  flushed and excised the range. It now compacts it instead ([many-runs.md](many-runs.md)).
- **An excise cancels compactions, and Pebble reports that as a background error.** We treated all of those as fatal, so deleting a run could
  have stopped every replica. The property test hit it once in several thousand cases.
- **Pebble v2.1.7 panics on two blob file failures:** a corrupt footer, and a failed final write or sync. Flipping bits across every file and
  failing every disk operation in turn found them. `failure.go` reports the cause instead.

The tests also fail on each of five planted bugs: an overwritten record, an unflushed index called durable, a stale cached value,
a record fed twice, and a refusal without a quorum check.

# Compressing large values at the worker

**Problem.** With 10 KB of `private` rewritten in each step, every replica compressed the same bytes in Pebble's flush, which has one goroutine.
That took 103 to 117 of a follower's 151 to 173 µs a step, and limited a shard to about 100 MB/s. The log and the links carried 2.1 times the stored bytes.

**Decision.** A worker puts a record's `private`, delta and `output` into one Zstandard frame if those above 1 KiB total 4 KiB. The servers
replicate, hash and store the frame without opening it. A read of the store decompresses it, so scans, backups, forks and clients see the
old encoding. Only the store's decoder accepts the new section, and any other fails instead of taking a value for absent.

| Option | Outcome |
| --- | --- |
| Compress each request | Not built. `Apply` would decompress it, and Pebble compress it again. |
| A frame for each value | Not built. A read of `private` would skip `output`, but the short frames compress worse, and a read already paid for a block of 32 KiB. |
| Compress small records too | Not built. Blocks store 300 B of prose at 0.54, and a frame of that size saves little. |
| The leader decompresses to validate | Not built. It would add a decompression to the busiest server. The section has the sizes, which bound a read's memory, and a wrong frame fails only the reads of its record. |
| Pass frames on to clients and backups | Not built. Every consumer's memory bound would have to count decompressed bytes. Only the [archive](archive.md) takes them. |
| Pebble's adaptive compression, to skip the frames | Measured with 5.5 KB of random bytes: 4.5 µs a record in the compressor became 2.9. Zstandard already gives up early and stores the block as it is. Not kept, since it samples at random. |

Old, restored and reused records have no frame, and Pebble compresses them as before. Digests hash the stored bytes, which all replicas get from
one log entry, so nothing depends on the encoder being deterministic.

## Measurements

20,000 agents rewrote 10 KB of prose and had an output of 2.5 KB, without latency. On an idle 32-core machine with one disk, each of three servers
had two cores and each of four workers one. The commits alternated, with windows of 12 s. `BenchmarkRewrittenState` has a similar workload.

| | Fourth release | Now | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Steps/s | 7,673, 7,900, 7,890 | 13,429, 12,498, 12,855 | 1.63 | |
| CPU µs a step, all servers | 582, 532, 527 | 257, 282, 274 | 1.94 | 2.5 |
| A follower | 184, 164, 161 | 66, 75, 72 | 2.3 | |
| Workers | 208, 233, 246 | 295, 319, 308 | 0.76 | |
| Servers and workers | 790, 764, 773 | 553, 601, 582 | 1.33 | 1.5 |
| Bytes written for each stored, on a follower | 4.3, 4.3, 4.0 | 2.5, 2.4, 2.3 | | 3.3 |
| Stored bytes a step | 5,218, 5,211, 5,122 | 5,494, 5,478, 5,744 | 1.05 | |

**Both CPU targets are missed.** The workers are now the limit, so the servers' batches are small: 140 log writes a second instead of 40. The
leader's 130 µs include about 55 for scheduling and for sessions, which compression does not touch. Half of a follower's time is still Pebble's flush
and compactions, with two keys for each large record.

What stands in the way of more: the workers' 308 µs a step, of which compression added about 75, fill their four cores while the followers use half of theirs.
On a follower, flushes and compactions take 33 to 37 of 59 to 66 µs in the profiles, and `Apply` 10. The floor is two writes of 5.5 KB, at about 5 µs each
as in the log. Storing a summary inside its record's key, or buffering it, is the next thing to try.

**Reads of such records are slower, which also misses a target.** With 240,000 of them and six cores a server:

| | Fourth release | Now |
| --- | --- | --- |
| Export, s | 3.02, 2.84, 2.52 | 3.30, 3.26, 3.35 |
| Point read over HTTP, median ms | 1.27, 1.43, 1.31 | 2.05, 1.65, 1.97 |

Other changes lie between those commits. Against the one before compression, on a host that withheld CPU time, a point read took 2.05, 3.26 and 1.88 ms instead of
1.58, 2.86 and 1.68. In those profiles, decompression took about as long as before, and stepping through the memtable appeared. The likely cause is that each
update with a summary bypasses the write buffer, and that updates are now smaller, so a memtable has more versions of the run's progress. Buffering summaries
should remove that, and was not tried. Failovers with large records were not timed; they read only summaries, which are unchanged.

**Messages.** `BenchmarkApply` with a message in every record still takes 8.0 µs, against 4.9 before digests. A third of that is the compaction of the index and its
digests, which each flush of a period overlaps. A faster codec for those digests changed nothing that a loaded machine could show. Fewer keys need another bucket.

## Files by the size of a run

Only the 16 most recently written runs had files of their own. With more, a shared table overlapped all the history between its runs. A run now also
gets them from 16,384 records on. 32 runs of 2,000 agents wrote 300 B records in turns, once for each variant, on a loaded machine:

| Million records | 2.6 | 5.1 | 7.7 |
| --- | --- | --- | --- |
| Compacted bytes a record, before | 52 | 124 | 176 |
| Now | 27 | 33 | 31 |
| CPU µs a record, before | 9.8 | 14.2 | 16.1 |
| Now | 9.3 | 10.6 | 11.5 |

The threshold rises to 128 records for each unfinished run, so that thousands of small runs do not bring back the [slow flushes](many-runs.md).
That factor is an estimate.

# Many runs in one store

## Problem

After 3,000 finished runs of 25 agents, a run with 8 KB records made no call for 14 s. Four costs grew with the number of runs:

1. Each run had its own files. One memtable held thousands of runs, so its flush wrote and synced three files for each, while the new
   run filled the other memtables and stalled.
2. Resolving a name decoded the whole catalog, on every read.
3. Every run stayed in memory with two arrays of clocks, and so did the UID of every deleted run.
4. Opening a store visited all of them.

## Result

`BenchmarkRunAfterFinishedRuns`: 3,000 runs of 100 records, then 320 MB of 8 KB records. Three alternating runs each on a loaded
32-core virtual machine, so only the counts and the orders of magnitude are reliable.

| | Before | After |
| --- | --- | --- |
| Table and blob files | 9,019, 9,021, 9,021 | 132, 133, 134 |
| Longest apply, s | 23.6, 14.1, 13.9 | 0.59, 0.15, 0.60 |
| Resolving a name, µs | 1,425, 1,532, 1,699 | 10, 9, 13 |
| Heap growth, KiB | 3,198, 3,167, 3,210 | 693, 694, 755 |
| Opening, ms | 161, 103, 164 | 39, 11, 15 |

## Files

| Option | Outcome |
| --- | --- |
| Split files only between key prefixes | Not built. With two growing runs, each flushed file would overlap one run's whole history, whose keys compactions then rewrite. |
| Split at 16 fixed stripes of the UID | Not built. It needs no state, but two large runs share a stripe one time in 16. |
| Own files above a size threshold | Not built. It must be remembered for each run, and many runs just above it bring the problem back. |
| **Own files for the 16 most recently written runs** | Up to 16 concurrent runs get the same files as before, and a flush has at most 33 spans a prefix. |

One run of 5 million records is unchanged: 0.539 bytes stored and 0.588 written per byte, before and after.

## Reclaiming space

A dropped run used to be excised. With shared files that would leave the values in blob files which other runs keep alive. It is also
unsafe after a rewind, since the range is written again. The store now compacts the range and lets Pebble rewrite blob files above 5%
garbage. A queue of keys, written with the tombstones, replaces the visit to every deleted UID at each start.

The price is that a compaction reads the deleted keys. The files of 5 million records were gone after 1.1 and 1.3 s, against 0.5 s twice.
By extrapolation 10^8 records take about 25 s in the background, and closing the store waits for the range that is being compacted.
At first closing canceled it. That crashed one test run: Pebble v2.1.7 keeps a canceled compaction in its cache of picked ones, and
panics when it schedules it. Three stress tests did not reproduce that, but a scheduler that makes every compaction wait does.

A deleted run still leaves a 9-byte key on disk. UIDs are random, so no watermark can replace it, and without it a delayed `CreateRun`
would leak a run for good.

## Memory

Runs are loaded on use. An LRU bounded by count or bytes was rejected without building it: one more active run than it holds would reload
clocks at every batch, at about 0.2 s for 64 steps of 20,000 agents. Instead a run whose reload takes two lookups, because it is finished or
its clocks were never needed, is evicted at once, and any other after 5 to 10 idle minutes. Shards do not know that a run is canceled, so
the timeout covers that. The clocks' load moved from opening the store to the first use: opening took 169 and 296 ms, and now 9 and 28.

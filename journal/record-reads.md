# Reading records

This entry predates [spans](idle-spans.md), with which an agent no longer has a key at every step, and [standbys](failover.md), which
spare a large run's failover its scan.

A new coordinator reads every record from the lowest clock up, so that scan is part of a failover. Snapshots and exports read whole steps,
and must fill in each unchanged `private` from an older record. In the first version (99f8438), one goroutine did all of it,
with one lookup per unchanged value.

The benchmark and its noisy machine are described in [record-store.md](record-store.md). Every read starts with an empty block cache, though the
operating system's cache is not cleared, and every scanned record is checked against a checksum. Three alternating runs, at load averages of 50 to 330:

| | First version | Now |
| --- | --- | --- |
| Failover scan, 65 steps of 20,000 agents, 300 B | 2.5, 3.3, 2.8 s | 0.48, 1.09, 1.33 s |
| Failover scan, 65 steps of 3,000 agents, 8 KiB | 2.5, 3.0, 2.7 s | 0.026, 0.037, 0.060 s |
| Snapshot of 20,000 agents | 53, 76, 60 ms | 12, 33, 30 ms |
| The same, when 5% of steps change `private` | 261, 258, 323 ms | 88, 94, 147 ms |
| Scan, 1,000 records/s | 360, 248, 335 | 2,266, 790, 629 |
| The same, when 5% of steps change `private` | 142, 178, 131 | 2,017, 1,130, 710 |

At 10^8 records, the failover scan took 0.46 s, a snapshot 11 ms, and the full scan ran at 2.3 million records/s.
Random point reads had a p99 of 1.0 ms while 100,000 records/s were applied to a 100-step run.

## Each change by itself

One run each.

| Change | Gain |
| --- | --- |
| Parallel segments (4 at the time, now 6), and copying records without re-encoding | Scan: 277,000 to 678,000 records/s. Snapshot: 74 to 33 ms. |
| Stored summaries of large records | Failover scan at 8 KiB: 14.8 to 1.3 CPU µs a record, for 1% more disk |
| A cache of each agent's last small `private` | Scan at 5% change: 4.8 to 2.2 CPU µs a record. A single cold snapshot gains nothing. |
| Looking up `private` values in key order | Not measured apart from the segments |

Keys are dense: each agent has one at every step up to its clock. So a scan can be cut into independent ranges by arithmetic alone,
and it knows which key must come next, which turns a missing record into an error instead of a short export.

We first stored each summary next to its record. That looked good only because the benchmark's summaries were under 128 bytes.
A larger one would go to the same blob block as the large records, and reading it would decompress them too. Summaries now have their own key prefix and files.

For 300 B records, the failover scan still costs 1.5 to 2.2 CPU µs a record, of which decompression is 43%. Summaries would not help there,
because a small `private` is half of the record and belongs in the summary.

## Slow and lagging readers

- **No Pebble snapshot or iterator outlives one segment.** Records never change, so a scan needs no snapshot. Only deletion can interfere. A run is marked
  as dropped before its keys are deleted, and each segment checks the mark after reading.
- **The feed starts from a copy of the clocks,** taken between two batches. Steps up to that copy come from the store, and later ones from the subscription.
- **A waiting read is keyed by its (agent, step).** Waking all readers after each batch would cost readers times batches.
- **Saved data is served without a quorum check.** Only a refusal needs one, after which the read is repeated. That is safe only if a refused read has
  sent nothing. Listing ids broke this rule: a replica halfway through a submission sent its half, caught up and sent the whole table. It now checks first.

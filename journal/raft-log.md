# Storage for the Raft log

## Problem

Every record byte is written once to the store, and at least once to the Raft log. With 8 KiB records the disk is the limit, so
the least possible is two bytes written per byte saved. The first log (0941f70) was a Pebble instance shared by all shards. It wrote
each entry to its own write-ahead log and then to a table, only to delete it seconds later: three bytes per byte saved. It could also
hold 128 MiB of memtables, and had a p99 of over 200 ms under bulk load.

## Options

1. Pebble, uncompressed, with compaction deferred.
2. etcd's WAL package. Not tried: it cannot read by index, which a follower that is behind needs.
3. Our own segment files. One frame and one `fdatasync` per batch. Truncated segments are overwritten in place, and are ordered
   by the serial numbers inside them, so the steady state creates, renames and extends no file.

`go test ./internal/storage/replica -run XXX -bench Replication -benchtime 3s`: three hosts in one process on one virtual disk, 8 of 32
AMD EPYC cores, a trivial state machine, a loaded machine. Three alternating runs; CPU is the total of all three hosts.

| Entry size, in flight | Log | MB/s | CPU µs per entry | p99 ms | Bytes written per byte |
| --- | --- | --- | --- | --- | --- |
| 256 KiB, 32 | Pebble | 222, 219, 205 | 4,852, 5,232, 5,206 | 229, 206, 237 | 2.0 to 2.1 |
| | Segments | 520, 550, 341 | 2,082, 2,042, 3,011 | 48, 39, 82 | 1.3 to 1.4 |
| 30 kB, 8 | Pebble | 116, 109, 96 | 791, 846, 886 | 6.0, 6.2, 6.7 | 2.1 |
| | Segments | 151, 147, 77 | 472, 491, 874 | 2.8, 2.8, 6.4 | 1.1 |
| 300 B, 1,024 | Pebble | 89, 89, 77 | 16, 16, 18 | 8.1, 7.7, 9.8 | 2.3 |
| | Segments | 95, 76, 60 | 13, 15, 15 | 8.9, 11.5, 12.9 | 1.2 to 1.3 |
| 300 B, 1 | Pebble | p50 0.70, 0.77, 0.69 ms | 1,327, 1,464, 1,282 | 1.3, 1.9, 1.2 | 15 |
| | Segments | p50 0.64, 0.68, 1.56 ms | 1,271, 1,333, 2,189 | 1.3, 1.6, 4.7 | 15 |

Segments were chosen (41848d9): up to 2.5 times the bandwidth at 40 to 60% of the CPU. Small entries gain nothing, since their cost is
system calls and wake-ups. The third run of the segments was slower in every row, so the noise is large.

## Costs

- About 450 lines of our own in place of a library. They are tested with power loss at random file operations, keeping a random part
  of the unsynced pages, and with flipped bits and deleted files.
- Shards no longer share an fsync.
- A start reads the whole log, up to about 1.3 GiB. In return it verifies every checksum.

## A failed fsync

When an fsync fails, Linux marks the pages clean and keeps them readable. The server stops, restarts, reads a complete frame and syncs
the file, which now succeeds without writing anything. A power loss later the frame is gone, although the replica has acknowledged it.
`disktest.Disk` models that behavior, and three readers of possibly unsynced data were tried on it.

| Reader | Outcome |
| --- | --- |
| The log's last frame | Lost. It is now written again and synced at each start. Dropping it would be wrong, since it is usually durable and acknowledged. `O_DIRECT` reads would show the truth, but not on every file system. |
| A resumed checkpoint transfer | The file's checksum matched, so it was kept and then lost. A file whose sync fails is now removed. Rewriting each resumed file would cost the whole store at every interruption. |
| Pebble's manifest | We expected the same fault and added a flush after opening. The test also passed without it, because Pebble writes a new manifest when it opens. The flush was removed and the test stays. |

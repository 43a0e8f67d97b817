# Backup and restore

The documented backup was a copy of every data directory. It needed a stopped cluster, restored only into the same layout, and a
partial restore produced wrong records. Records are immutable, so a run can instead be read while it advances.

All timings are from a shared 32-core AMD EPYC virtual machine at load averages of 56 to 217, with three servers on loopback and one
disk. They rank the options and are no capacity figures. The data is 5,020,000 records of `examples/town.yaml`, a file of 490 MiB
(102 B a record). 10^8 records were not run, for lack of disk; figures for them are extrapolated.

## The cut

| Option | Outcome |
| --- | --- |
| Stop at `min_step` | Consistent, but discards up to 64 paid steps of 20,000 agents. |
| Each shard's clocks, read when its scan starts | Not consistent: a shard read later has steps that depend on steps that an earlier one lacked. The property test requires that over 100 of its 500 raw scans are inconsistent, and they are. |
| Ask the coordinator for its clocks | Consistent, but it has none for a canceled run or during a failover. Not built. |
| **Filter the scan through a scoreboard** | One streaming pass, since readiness at step t+1 depends only on steps up to t. It keeps every step saved before the scan, and the same code checks a file on restore. |

Usage and settings are read after the records, so the file needs a trailer: a header would miss a model change or a call that the
last records reflect. Steps saved during the backup but absent from it count as paid calls without a record. A backup of the festival
(20,000 agents, 3 shards, 44,000 steps/s) held 254,775 steps at clocks 11 to 13 and 283,584 calls. It finished on 2 shards with
the original's export.

A rollback during a backup could mix two histories, and the file drops the lineages that would reveal it. So a backup fails if a new
generation saved a record meanwhile. An ordinary failover of a running run therefore restarts it too, unless the new generation begins above the backup's last step. Requiring an unchanged
generation would also have restarted backups with `--data-dir`, whose coordinator starts at the same moment. One gap remains: a step
that the backup read, that the coordinator never saw, and that a rollback of a whole shard then lost, can be saved again within one
generation. `verify` finds that.

## The file

Blocks are compressed separately and carry a running XXH64. One Zstandard stream would have needed less code, but checking it takes
decompressing 30 GB, and finds damage only at its end. Now `restore` checks the whole file at the speed of the disk before it stages anything.
The server compresses, so a third of the record bytes cross the network, and `curl` can take a backup.

A restore under another id was rejected. The id is in every request, so `verify` would need an id for each range of each agent's steps.

## Speed

**Backup.** The serving server spends about 4.3 CPU µs a record: 57% compressing, 23% reading the store. Eight compressing cores
bound it at 3.3 million records/s, and one shard's scan at about 2.3 million ([record-reads.md](record-reads.md)).

| Compressing cores | Seconds |
| --- | --- |
| 1, load about 210 | 16.5, 18.1 |
| 8, load about 210 | 15.4, 7.7, 6.3 |
| **8,** load 60 to 110 | 2.4, 2.7, 2.8, 3.0, 3.3, 4.0, 5.2: a median of 1.7 million records/s, or a minute for 10^8 |

**Restore.** Each replica compresses its memtables on one goroutine. In a profile it was busy for 5.03 of 5 s, against 1.2 s for applying
entries and 1.0 s for decompressing the file. So one shard's bound is that goroutine, about 2.4 µs a record, and the restore is at it.

| Proposals in flight for each shard | Seconds, one shard, alternating | CPU seconds of a follower |
| --- | --- | --- |
| **4 of 1 MiB, over disjoint agents** | 11.8, 12.5, 11.3: 420,000 records/s, or 4 minutes for 10^8 | 23 to 25 |
| 1 of 4 MiB (35ad843) | 13.8, 12.0, 13.6 | 19 to 21 |

We expected a large gain from pipelining, then none after a first comparison at load 210 (25 s against 21 s). It is 10%, for 18% more CPU,
probably because keys arrive out of order. We kept it because a real network lengthens each commit. Three shards restored 736,000
records/s where one restored 287,000, in one run each. Servers peaked at 0.7 to 1.3 GiB. Ingesting finished table files would pass
this bound, but needs a second replication path.

## Inbox backlogs

The reader first checked only that a backlog's key was due, in range and above the agent's cursor. A file without the named message passed.

| Option | Memory | Result |
| --- | --- | --- |
| Keep the key of every undelivered message | Grows with the file while a recipient sleeps | Not built |
| Look each backlog up on the shards after staging | A key for each backlog, and a read for each | Not built. It would miss a lost message before the named one. |
| **Repeat the delivery with counts** | 24 bytes an agent, 16 for each message of the last `lookahead` steps, and 12 for each 1,000 due ones | Exact |

A call takes all due messages or exactly 1,000, so only every 1,000th can become a backlog. The reader thus knows the backlog that each
call must have, and also refuses one that is missing. Its effect on the time of a restore was not measured.

## Liveness of an upload

The client ends a request after 5 s of silence, and took written bytes as a sign of life. A well-compressed file fits in the socket
buffers while the servers still have minutes of work. Sending status 200 early would lose the error codes, so the server sends
`102 Processing` every second. A random `restore_id` in the catalog lets a repeated request tell its own run from one that existed.
At first every client got these responses. Python's `urllib` then failed with `HTTP Error 102`, so they now need `Prefer: processing`.

In single trials, a restore survived a frozen coordinator (10 s in all), and a backup the `kill -9` of its server.

## Failovers

The rule above restarted a backup at most failovers of a running town, since the lineages cannot tell those from a rollback.

| Option | Outcome |
| --- | --- |
| Buffer the steps above `min_step`, and repeat only those | Not built. With 10 KB records, 64 steps of 20,000 agents are 12 GB. |
| Read those steps last, under a new history id | Not built. With one slow agent they are the whole backup. |
| **Keep hashes, and read the steps above the branch again** | 8 bytes for each record above `min_step` and each input. Nothing is sent twice. |

The backup still starts again if the server that sends it fails. To continue elsewhere, the new server would have to rebuild the cut's state from
the first step, and the client to join two files. The archive has no such limit.

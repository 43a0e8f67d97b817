# Bounding a server's memory in flight

## Problem

The limits counted requests, not bytes, and a record may have 2 MiB. Every figure is from real processes on one 32-core machine, with
data in tmpfs, at load averages of 50 to 250. Each is one run. Memory is the peak resident size of the largest server;
times are only indications.

## Reads

Five servers, ten shards. The clients pipeline 20 requests each and read nothing. Meanwhile another alternately reads a snapshot and a record.

| Unread requests | Before | Other reads served | Now | Other reads served |
| --- | --- | --- | --- | --- |
| 350 snapshots of 2 KiB records | 2.7 GiB | 8 of 12 | 0.7 GiB | 60 of 60 |
| 350 snapshots of 2 MiB records | 7.6 GiB | 0 of 4 | 1.3 GiB | 56 of 56 |
| 350 backups of 2 MiB records | 9.0 GiB | 3 of 6 | 1.4 GiB | 58 of 58 |
| 3,000 point reads of 2 MiB | 11.4 GiB | 10 of 10, in up to 9.7 s | 0.9 GiB | 56 of 56, in up to 0.8 s |

A single reader of the large records takes a server to 0.6 to 1 GiB, because of the block cache and the collector's headroom.
The changes were measured only together:

- **A response reserves its worst case** from a budget. The worst case for 2 MiB records would leave few concurrent scans, and accounting
  after the fact is no bound. So a read reserves for small records, and at the first large one drops everything, reserves again and resumes.
  It holds nothing while it waits, since scans that grow in place would wait for each other.
- **A budget alone lets unread responses starve the rest** for the 10 s of the write timeout. So a write that has blocked for 500 ms is
  aborted when over 32 requests compete, and the newest is then admitted first. A refusal closes the connection, which discards its pipeline.
- **Read-ahead in the stores** shares 64 MiB and never waits for it, so a feed or scan loses only parallelism. Nothing that a worker or the
  coordinator needs is held by an HTTP client. No scan holds a file or memtable while it waits for its consumer.

Each shard is charged a 4 MiB flow control window even if it is local, because a slow local replica makes a scan move. That is the largest
cost: a server now runs 15 scans at once with 3 shards, and 4 with 10. Pulling one batch at a time would remove it, and was not built.

The table was measured with a budget that refused every waiter after 2 s, evicted for any waiter, and always admitted the newest. That
failed readers within the first release's limit. With 10 shards, 32 clients each read 24 MB, and paused for 1 s after each of the first 3 MiB:

| Queue | Complete | 503 | Aborted |
| --- | --- | --- | --- |
| Newest first, 2 s, eviction for any waiter | 4 | 16 | 12 |
| **Up to 32 requests: arrival order, no timeout, no eviction** | 32, in 25 s | 0 | 0 |

The cost is that up to 31 clients that read nothing delay another by the write timeout, instead of 500 ms. Id lists and live maps need no
scan, so they moved to the budget of large records, where long exports do not delay a dashboard.

The first version also dropped the batch that a cursor queues, since the store reads ahead anyway. That was wrong. In 41 alternating reads of
220,000 records, the quartiles were 197, 211 and 229 ms before; 222, 236 and 251 ms without that batch; and 182, 204 and 216 ms with it.
That version, on a busier machine, also had the worst run of the table's cases: 1.6 GiB, and one of 36 other reads refused.

During a burst of 1,850 unread requests for large records, a run on three servers fell from 450 calls/s to 60 for 3 s, and then recovered.
It repeated no call. We attribute that to the CPU time for filling the sockets' buffers.

Not covered by a budget: the chunks of a value fetch that a frozen worker does not read, until its connection closes; and what a replica
holds for another server's read, which only that server's budget bounds.

## Saves

1,000 one-slot workers save two steps of 2 MiB on one shard. The proposal budget did not help, because each stream had received a whole
request and a further window before it waited. A server cannot tell that a request is pending without receiving it. So a worker now announces
a request above 256 KiB and sends it once granted. A grant stops counting after 1 s, or frozen workers would hold them all.

| | Memory | Time | Repeated calls |
| --- | --- | --- | --- |
| Before | 6.3 GiB | 120 s | 164 |
| With grants | 1.8 GiB | 19 s | 0 |

## Submissions and restores

48 clients submit 120 MB each to three servers with three shards. Staged at once, **none succeeded**: each was so slow that its client took
it for silence, or a handover of shard 0 discarded all. Now the coordinator stages three large uploads at a time, and the others wait with
interim responses. All 48 succeeded in two runs, in 29 and 20 s, as did 48 backups and 48 restores.

We expected memory to fall too, and it did not: 2.8 GiB before, 2.2 to 3.0 GiB now. A heap profile of the coordinator during the restores
showed 620 MiB live.

## What else was tried

| Load | Result |
| --- | --- |
| 3,000 paused runs | Creating them did not finish in 400 s: each paused run searched all runs in every decision. Now 50 s. A failover then stops another run for 2 to 3 s, and the coordinator has 0.9 GiB. Each decision still visited every paused run, until [a later change](coordinator-cost.md). |
| 3,000 small runs, one after another | All completed, with 0.35 GiB and no repeated call. |
| Seven crowds of 3,000 with 200 B of `public`, 20,000 slots | 1.0 GiB on the coordinator, 0.4 GiB on a worker, no repeated call. |
| A crowd of 3,000 with 16 KiB of `public`; the leader is killed with 900 calls started | 0.5 GiB on each of 4 workers, rechecks included, and no repeated call. |

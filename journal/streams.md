# Streams for many viewers

A viewport of 15 KB cost a download of a 6 MB snapshot, each viewer caused its own scan, and a server allowed 32 such transfers. The target was 1,000
viewers who get each step within 1 s, at no cost to the run.

## Pulling pages instead of pushing events

| Option | Problem |
| --- | --- |
| A waiting snapshot for each viewer | 1,000 scans for each step |
| One reader that pushes each step into the viewers' queues | It needs a second path for viewers that start in the past or fall behind, and a switch between the two that misses nothing. |
| A cache of whole steps | A step can have gigabytes, and each slow viewer pins another one. |
| A cache of pages of 64 KiB, from which viewers pull (chosen) | |

A page is keyed by its first record, and every page is cut by the same rule, so live viewers and replays use one path and share whatever they can. A viewer
holds one page. Pages hold JSON with an index of positions, and each viewer copies the records in its box. Viewers share a page if they
ask for the same fields. Reads near the latest step have permits of their own, so replays cannot queue ahead of them.

Cached pages bypass the history check of a read. So they belong to a feed, which fails for good at any rewind, inconsistency, lower clock, changed history id or
outage, and a new viewer waits for a poll that began after its request. The first design used the feed's latest poll for that, which would have answered 204
just after an extension.

A rollback of all shards needs no rewind, so `rewind_id` alone let a reconnecting follower join two histories. An event's id must be its step, and cannot carry
more. A client can therefore ask for a `checkpoint` field, with the feed's complete step and its history id, and send it back. A single agent's steps above the
complete one have a history id that changes at every election, so its checkpoint has a digest of the last record instead.

## A client that cannot change its URL

An `EventSource` reconnects with its first URL and the last id. Two viewers of different histories then send identical requests, so no rule at the server can be exact.

| Option | Problem |
| --- | --- |
| Put the checkpoint into the event's id | The id must be the step. |
| Refuse every bare step of a run that has had a rollback | It also refuses viewers of the new history, for good. A restore of all disks looks like a power loss, so the servers cannot always know. |
| Redirect to a URL with a checkpoint, or set a cookie | Either is fixed when the response begins, and misses all later steps. |
| Send the checkpoint when the server aborts the stream | A rollback kills the server. |
| After each event, a block with only `id: STEP@CHECKPOINT` (chosen) | Some libraries report such a block as an empty event, so only a request with the two headers of an `EventSource` gets it. |

The standard sets the last id before it drops a block without data, and Chromium does so in `TestAnEventSourceContinuesOnlyInItsOwnHistory`. A client that sends only a step
remains undecidable, as does an `EventSource` whose connection breaks between an event and the block, which are written together.

## A client that sends only a step and a `rewind_id`

`cluster recover` now changes every run's `rewind_id`, since the operator has stated that steps may be lost. A viewer with a checkpoint still continues if its steps were kept.
For restored disks I found no rule. Take a viewer that read the status before the disks were copied. After a power loss at that instant, it reconnects, receives step N and
reconnects again. After a restore, a viewer that received the lost step N sends the same request to the same directories. Only the first may continue.

| Option | Problem |
| --- | --- |
| Change `rewind_id` whenever a majority has restarted | Every power loss and every second `outstep run` would end all viewers with 409, although no step was lost. |
| Change it with each Raft epoch, which follows a copy of the directories | The same for every move, and for every Slurm job with a local directory. Block-level snapshots begin no epoch. |
| Store the highest step that any viewer has received | A replicated write for each step and server, and one other viewer of the new history defeats it. |
| Refuse a request without any id after a rewind or recovery | It would refuse the viewers of the new history for good. Such a request names steps by number, as a snapshot does, and gets the current ones. |

## The end of a canceled run

A cancellation does not fence the records that are on their way to a shard. A feed first polled once more before it sent `end`, which failed for a request that began
just after the cancellation.

| Option | Problem |
| --- | --- |
| Fence all shards before the state is saved | A run could not be canceled while a shard is down. |
| The coordinator fences after the state is saved | Each failover must find the unfinished fences, and a reader must still wait for them. |
| Fence with a new generation | It changes the history id of the last step, which a viewer takes for a rollback. |
| Treat a sealed shard as final | A reopening may be on its way. |
| The first reader that needs the end proposes `CloseRun` (chosen) | A read writes, once for each canceled run and shard. |

## Measurements

`BenchmarkViewers` runs the town of 20,000 agents for 20 steps at a tenth of its time scale, with 1,000 viewers on three servers. The arms alternated on 32 cores
with a load average above 200, so the wall times mostly show contention for the CPU.

| Viewers | Wall time (s) | Servers' CPU time (s) | Delay at p50 / p99 / maximum (ms) |
| --- | --- | --- | --- |
| 0 | 55.7, 52.6, 53.7 | 36.8, 37.2, 36.7 | |
| 1,000 | 61.6, 57.7, 61.7 | 50.0, 51.7, 52.3 | 247 / 475 / 538, 209 / 410 / 480, 240 / 486 / 558 |

Pages then kept the stored encoding. The added 0.7 s of CPU time a step would be 3.5% of one core at the main job's 20 s a step.
In a profile of replays, a viewer's step of 500 records took 0.23 ms, mostly to decode and encode them. The rest of the 0.7 ms is not explained. The benchmark's
client asks for a comment every second, which is three more writes for each step.

Pages now hold JSON, so a record is encoded once for all viewers, and the test of a box has one branch instead of four. The price is one scan for each distinct `fields`.
In a profile under the same load, a viewer's step took about 0.2 ms: two fifths to select and copy, and a third to write. An index by position would save part of
the first, but the records must leave in id order. On an idle machine of 32 cores, with the arms alternating:

| Viewers | Wall time (s) | Servers' CPU time (s) | Delay at p50 / p99 / maximum (ms) |
| --- | --- | --- | --- |
| 0 | 41.10, 41.07, 41.06 | 97.3, 92.0, 87.7 | |
| 1,000 | 41.05, 41.03, 40.99 | 104.9, 97.7, 96.2 | 48 / 82 / 97, 45 / 70 / 77, 45 / 70 / 79 |

The viewers cost the run nothing measurable. The earlier pages were not timed on the idle machine, so most of the 10% may have been contention and not their fault.

A read that does not wait first used a timer of 0. With many viewers that crashed the race detector under `synctest` (golang/go#78156).

## The command

`export --follow` could have polled the status and scanned each new range, which would allow several `--agent`. It reads the stream instead, so that many
followers share the server's reads. The client drops a server after 5 s of silence, so with `Prefer: processing` a stream sends its comment every second.
A follower holds no lock on a local directory while it streams, since `outstep run` waits for such readers before it exits.

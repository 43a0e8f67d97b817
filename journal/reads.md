# The read path

Targets: a point read under full load with p99 10 ms, a snapshot of 20,000 agents in 100 ms, and export and verify at 500,000
records/s. `baseline` had p50 14 ms and p99 47 ms, 165 ms, and 220,000 to 420,000 records/s.

Every figure below is from this command on a 32-core AMD EPYC virtual machine, with 299 B records and one shard:

```sh
outstep bench examples/town.yaml --steps 40 --workers 8 --slots 256 --time-scale 0 --read-latency
```

## Result

Two runs of 713f74e on an otherwise idle machine, at 99,000 and 87,000 saved steps/s:

| Point read p50 / p99, ms | Snapshot p50 / max, ms | Export, records/s | Verify, records/s |
| --- | --- | --- | --- |
| 2.9 / 15.9 | 41 / 81 | 2,420,000 | 1,270,000 |
| 3.1 / 16.9 | 34 / 46 | 2,720,000 | 1,300,000 |

The point read misses its target. Six more runs of that series, three of them without the changes below, did not finish within
300 s. They left no log; we attribute them to the coordinator panic that 7a9dfaf and c1230de fixed. So there is no comparison
from an idle machine.

## One change at a time

Single runs on an overloaded machine. Only differences of about 2x mean anything. Each row includes those above.

| Version | Load average | Point read p50 / p99, ms | Snapshot p50, ms | Export, records/s | Verify, records/s |
| --- | --- | --- | --- | --- | --- |
| The store reads segments in parallel (959ff57) | 108 | 11.9 / 111 | 158 | 810,000 | 590,000 |
| No progress check before a scan; one batch of read-ahead | 149 | 17.5 / 151 | 176 | 890,000 | 540,000 |
| Local replicas called directly, not over loopback gRPC | 278 | 14.9 / 150 | 167 | 1,370,000 | 810,000 |
| A lease on the run's name (rejected) | 369 | 3.0 / 41 | 92 | 1,510,000 | 890,000 |

A later pair of runs did not repeat the gain of direct calls: export did 2,630,000 records/s without them and 2,200,000 with them.
They save two copies of each record, but their effect on the rate is not established.
They stay because they nearly halve the time of a point read ([optimizations.md](optimizations.md)).

## What limits a point read

A record is immutable, so any replica serves it without a quorum. The name of a run is not: it can be deleted and submitted
again. Each read therefore begins with a read barrier. On a follower, that waits for the previous ReadIndex request, for two
round trips, and for the sync and apply of every unrelated record committed so far. The lease row shows that this lookup is about
four fifths of the median. Three ways to avoid it were considered.

**A lease.** A server reuses a lookup for 500 ms, and the coordinator waits that long before it acknowledges a deletion or accepts
the name again. It was the fastest option. It was rejected, and never committed, because answers would depend on clocks: a
suspended virtual machine could wake and serve a deleted run under a resubmitted name.

**Reading the record during the barrier**, under the last known UID. Not built: it hides only the record lookup, the smaller part.

**Unanimity.** Ask all three replicas for the catalog entry that they have applied. A change is observed only after some replica
has applied it, and a restarted replica answers only once it has caught up. So an answer on which all agree is linearizable,
after one round trip and no disk write. Any disagreement or failure, or 5 ms of silence, starts the barrier. Requests of one run
were assigned to either method at random, about 1,000 to each, at load averages of 150 to 320:

| Run | Barrier p50 / p90 / p99, ms | Unanimity p50 / p90 / p99, ms |
| --- | --- | --- |
| 1 | 8.1 / 25.7 / 61 | 9.2 / 21.0 / 37 |
| 2 | 6.9 / 21.9 / 50 | 8.6 / 19.4 / 35 |
| 3 | 7.0 / 21.5 / 47 | 8.7 / 20.2 / 41 |
| 4 | 7.2 / 20.9 / 46 | 8.7 / 20.5 / 38 |
| 5 | 7.1 / 21.9 / 55 | 8.6 / 20.3 / 36 |
| 6 | 7.4 / 23.2 / 52 | 9.5 / 23.5 / 47 |

We expected the median to fall as it did with the lease. It rose, probably because every lookup now waits for all three processes
to be scheduled. The p99 fell by 9 to 40%, but each read costs the leader a request, and it was not measured on an idle
machine. It is commit cca2c76, removed in the next one, and the first thing to try again for the p99.

## Slow and silent replicas

The tests of package `query` run in virtual time, so these durations are exact.

| Case | Before | Now |
| --- | --- | --- |
| A silent first replica, point reads | 150 ms for every read | 150 ms once in 2 s: the replica that answered is asked first |
| A silent first replica, start of a scan | 2 s for each shard in turn | 150 ms in total: shards open in parallel, and the first batch wins |
| A server is isolated during a long `wait` | 503 at the end of the wait | 503 within 7 s: a wait is a series of 2 s requests |

The first attempt for scans only shortened the silence timeout to 750 ms. Tests showed that it still cost that much for each
shard, and that it failed a scan whose replicas were all slow. Hedging the first batch has neither problem.

## Status counts with idle steps

Shards answer at different times, so their sum can show a skew that never existed. A status must keep the skew limit, never lower a
counter, and count each kind of step between its totals at `min_step` and at `max_step`.

| Option | Reads of each shard | Result |
| --- | --- | --- |
| Take `max_step` from a first read, and remove the excess steps of a second, idle ones first | 2 | A fault case saw 138 idle steps where steps 1 to 3 had 140. |
| Read again while there is an excess, and trim after the last read (83959f1) | 2 to 6 | The first case of the property test has 274 idle steps of 276. Any bound on the reads has such a case. |
| Clamp `max_step` to `min_step + max_skew`, and keep the counts | 1 | Breaks `saved_steps` ≤ `max_step` x agents, and hides a real excess of skew. Not built. |
| Store the counts of every step | 1 or 2 | Exact, but changes the storage format and the write path. Not built. |
| **Accept a first read within `max_skew`. Otherwise let each shard subtract its steps above that read's highest clock** | 1, rarely 2 | Exact |

The wrong guess was that totals suffice. They do not tell the kinds of the steps to remove, and only the shard has the records. A rewind
already subtracted steps by kind, so both share that code. It reads keys only if the run has idle or reused steps, the lowest clock rose
during the first read, and the highest rose before the second. The price of a single read is that its skew can exceed the real one, within the limit.

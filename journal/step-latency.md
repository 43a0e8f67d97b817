# From a response to the dependent call

## Problem

At 14,400 steps/s, a dependent call started 5 to 7 ms after its last blocking response (p99 15 to 27 ms), against a target of 3 and 15 ms.
With one-slot workers, the servers needed 20% more CPU time than de8214a. The first calls for more commits, and the second for fewer.

Unless stated, figures are from an idle 32-core AMD EPYC virtual machine that runs every process, with three replicas on one disk.

## The stages

`outstep bench examples/town.yaml --dispatch-latency --workers 14 --slots 1500 --time-scale 0.25 --steps 10` at 043a7f1, with a temporary
trace of every 64th agent. The mean is 13,400 steps/s, but most calls are made at 30,000 to 43,000. Medians in µs, one run each. A column
names the number of partial log entries in flight. de8214a had a p50 of 7.9, 5.6 and 5.2 ms, and a p99 of 31, 21 and 19 ms.

| Stage | 1 | 2, without zero fill | 4 | 16 | 2, data in memory |
| --- | --- | --- | --- | --- | --- |
| Response parsed, to the shard's leader | 323 | 315 | 322 | 300 | 299 |
| Wait for a log entry | 848 | 872 | 625 | 220 | 381 |
| Proposal to apply | 1,429 | 1,857 | 1,493 | 1,549 | 733 |
| Apply and feed, to the scoreboard | 451 | 524 | 462 | 384 | 304 |
| Start decided, to the worker | 617 | 661 | 634 | 607 | 523 |
| Request sent | 150 | 162 | 152 | 145 | 125 |
| **End to end, p50** | 5,080 | 5,930 | 5,160 | 4,520 | 3,300 |
| End to end, p99 | 23,800 | 42,800 | 30,800 | 42,300 | 18,500 |
| Server CPU for a step | 273 | 282 | 298 | 321 | 289 |

The host withheld CPU time from the run with 2 entries and zero fill (p50 8.0 ms), and from the first of de8214a.

**The floor** is one fsync and six transfers between processes: the response, the record, the append, its acknowledgment, the task and the
request. An fsync alone takes 0.13 ms and a gRPC message 0.3 ms at this load, so that is about 1.9 ms. Under load the shared disk adds
0.7 to 0.8 ms to a commit instead of 0.13.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Fill a new log segment with zeros ahead of its frames | An 8 KiB fsync takes 117 to 156 µs instead of 200 to 272, and a commit about 0.35 ms less | Zeros, until segments are reused |
| 8 partial entries instead of 2 | p50 3.9 instead of 5.0 ms, and 2.3 ms with data in memory (`GOMAXPROCS=8`, one run each) | 11% more server CPU without a backlog |
| Follow a local shard by a function call | One loopback message less; not timed alone | |
| The save delay | 1,100 applies instead of de8214a's 9,000 for 23,700 calls (loaded machine) | A record is saved up to 10 ms later |

**The save delay** resolves the conflict. A commit's latency matters only if a slot waits for the step that it releases, and the dispatcher
knows whether one does. While every running run has more queued steps than running calls, it allows 1/32 of the time that the excess
lasts, at most 10 ms. Workers send each record at once, with that allowance, and the leader holds it. A fixed timer would have added to
every critical path. A delay in the worker would lose paid responses in a crash, and merges nothing with one slot.

## Result at f7e1582, which has 2 partial entries

All records equal lockstep.

| Figure | de8214a | Changed |
| --- | --- | --- |
| 35 steps, p50, ms | 5.8, 6.7, 5.2 ([earlier runs](first-release-figures.md)) | **5.4, 4.5, 4.5** |
| 35 steps, p99, ms | 27, 20, 15 | **22.3**, 13.6, 14.8 |
| Server CPU, µs a step: 1,000 one-slot workers, 2 steps, 4,000 calls/s | 1,039, 919, 929 | 657, 593, 591 |
| The same at 10,000 calls/s (043a7f1) | 542, 487, 479 | 494, 439, 433 |

Bold figures miss the target. At 10,000 calls/s the followers gain, and the leader alone still uses 12% more than that of de8214a.

At 4211a44, one pair of 35-step runs gave a p50 of **4.9 ms** and a p99 of **18.0 ms**, against 5.3 and 15.4 ms for de8214a. The servers used
340 µs of CPU time a step, against 270.

## Cheaper commits

The leader already syncs its log while it replicates. The [write buffer](record-store.md) now takes Pebble off the path too. a1501c2 has two
more options, and neither was kept. `BenchmarkReplication` with one 300 B entry in flight, side by side on a loaded machine:

| Variant | CPU of three hosts, µs a commit | p50, ms |
| --- | --- | --- |
| **Unchanged** | 1,383, 1,406, 1,482 | 0.95, 0.96, 1.01 |
| The goroutine that has an event runs the idle Raft core itself | 1,347, 1,378, 1,456 | 0.93, 0.94, 1.00 |
| Appends wait 4 ms for a follower that the last commit did not need | 1,178, 1,180, 1,295 | 1.05, 1.05, 1.15 |

The first gains too little for a second way into the core. The second also leaves one follower nearly always behind, which would delay an
election in which it campaigns first.

The machine was never idle, so the target's benchmark gave p50s of 8 to 124 ms in every variant. With 4,000 agents, 4 x 1,050 slots and
12 steps, in alternation during its quietest minutes:

| Figure | de8214a | 7c99dd3 | With the write buffer |
| --- | --- | --- | --- |
| p50, ms | 6.4, 6.6 | 3.7, 3.7 | 3.0, 4.5 |
| p99, ms | 16, 23 | 28, 30 | 19, 17 |
| Server CPU, µs a step | 713, 645 | 916, 925 | 926, 832 |

That shows no clear gain in the median. Without a backlog the servers still need more CPU time than those of de8214a, which made fewer commits.

## Result at bb0f40c

Three alternating pairs; all records equal lockstep. The host withheld 2.1, 0.2 and 2.1 cores from the rounds of de8214a, and 0.0, 1.9 and 1.1
from those of bb0f40c. So the second run of the one and the first of the other are the fair pair.

| Workload | Figure | de8214a | bb0f40c |
| --- | --- | --- | --- |
| 35 steps as above | p50, ms | 6.2, 4.7, 9.8 | **3.9, 10.2, 6.6** |
| | p99, ms | 22.2, 13.5, 32.1 | **29.4, 57.2, 42.6** |
| | Server CPU, µs a step | 262, 265, 234 | 322, 272, 299 |
| `town.yaml`, 60 steps, 8 x 256 slots, time scale 0 | Thousands of steps/s | 95.7, 113.4, 91.4 | 126.6, 111.6, 113.7 |
| | Server CPU, µs a step | 49.7, 46.4, 50.6 | 37.2, 40.0, 39.6 |
| | Export, million records/s | 2.0, 2.4, 1.9 | 2.7, 2.1, 2.1 |
| | Verify, million records/s | 1.8, 1.8, 1.5 | 2.2, 1.9, 1.9 |
| `festival.yaml`, 25 steps with the plaza full for 5 from step 10, 1,000 x 1 slots, time scale 0.1 | Efficiency | 0.958, 0.974, 0.973 | 0.971, 0.968, 0.969 |
| | Speedup over shared / pinned lockstep, median | 1.30 / 1.89 | 1.30 / 1.89 |
| | Server CPU, µs a step | 494, 468, 486 | 427, 471, 466 |
| | The leader's part | 361, 322, 347 | **373, 416, 412** |
| | Largest server, MiB | 885, 878, 884 | **987, 1,002, 1,015** |

With 1,000 workers, heap profiles of the leader show 73 MB of gRPC read buffers against 28 MB, because a worker now has two connections
instead of one. The garbage collector doubles that. The leader's extra CPU time is in wakeups of the Go scheduler. Both were left.

**The tail is the start of the run.** A temporary counter at e81bdcc sorted the waits above 20 ms by time, in runs of 10 steps. Two runs on a
quiet host had 5,674 and 4,632, of which 99% were in the first 2 s and about 2,900 in the first 0.5 s. The p99 of 35 steps is the 6,800th
longest wait. de8214a was not counted, so the cause of the difference is not established. The host withheld CPU time from the first round:

| Variant, 10 steps | p50, ms | p99, ms | Server CPU, µs a step |
| --- | --- | --- | --- |
| Unchanged | 19.0, 4.6, 4.3 | 406, 61, 50 | 279, 302, 293 |
| 2 partial entries | 6.6, 5.5, 4.5 | 78, 74, 34 | 273, 285, 277 |
| Data in memory | 3.8, 3.7, 3.2 | 78, 49, 36 | 301, 309, 302 |
| No ramp: `model.max_concurrent_calls=21000` | 6.8, 5.4, 6.6 | 722, 698, 106 | 296, 298, 285 |

## Wrong guesses

- **One write of 256 KiB of zeros.** It created a large folio in the page cache, all of which each small commit then dirtied. A benchmark
  was charged 2,097 MB of writes instead of 258 MB. Page by page, it is 264 MB.
- **Admission control or the reservation delays dependent calls.** With 4,000 agents, ready steps waited for them only in the first 0.5 s.
- **The servers' extra CPU time has one cause.** The profile is flat: system calls, goroutine wakeups and cold caches.

## Why the p99 rose after de8214a

**Only the first second changed.** These are three alternating runs of 10 steps, with a temporary histogram by the time at which a step was released.
All records equal lockstep. The host withheld at most 0.2 cores.

| p50 / p99, ms | de8214a | a2887ff9 |
| --- | --- | --- |
| Released in the first second | 9.7 / 79, 9.6 / 100, 8.1 / 70 | 16.1 / 233, 12.9 / 190, 11.1 / 259 |
| Released later | 8.4 / 26.9, 6.0 / 16.0, 5.2 / 18.7 | 5.1 / 23.0, 4.3 / 23.3, 4.0 / 17.7 |

In that second, 20,000 first calls each open a connection, which takes the machine about half a second. A step that is released meanwhile waits behind them.
Runs of 3 steps on several commits show when that wait grew. The host withheld up to 1.5 cores, most in the first of each row's three runs.

| Commit | Waits above 100 ms, of 40,000 | 99% of the first calls have arrived, ms |
| --- | --- | --- |
| de8214a | 137, 238, 149 | 562, 566, 550 |
| 81ffa94a | 255, 309, 389 | 547, 555, 540 |
| 83fc9d42, its child, which adds admission control | 501, 480, 462 | 661, 672, 650 |
| 043a7f11 | 750, 947, 779 | 641, 718, 631 |
| bb0f40c9 | 5,712, 973, 972 | 696, 660, 582 |
| 668f91d8 | 1,017, 857, 817 | 691, 686, 733 |
| 6d83fcee | 1,740, 1,252, 751 | 640, 641, 604 |
| The same without the ramp: `model.calls_per_endpoint=21000` | 618, 613, 546 | 500, 507, 470 |

The ramp of admission control holds the burst back for about 130 ms, and causes about half of today's long waits. It stays, because it protects a service of
unknown capacity. The other half grew in at least two steps between de8214a and 043a7f11, which were not bisected further. The p99 of 35 steps is the
6,800th longest wait, and the start supplies over 2,000 of those, so it moves with the start although the steady tail is unchanged.

## Server CPU time against latency

The targets were 130 µs of server CPU time a step, and a p50 and p99 of 3 and 12 ms, in the same run. These are runs of 10 steps at a2887ff9 with temporary
switches. The p99 omits the first second.

| Variant | Server CPU, µs a step | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Unchanged | 285, 285, 280 | 5.5, 4.5, 4.3 | 23.0, 23.3, 17.7 |
| 4 threads for each server instead of 32 | 242, 242, 239 | 6.2, 4.7, 4.4 | 28.2, 18.7, 17.7 |
| 2 threads | 173 | 7.7 | 33.5 |
| 2 partial entries | 251 | 5.2 | 22.2 |
| Every commit waits 10 ms | 159 | 12.9 | 23.9 |
| Data in memory | 280 | 3.0 | 12.6 |

**The two targets conflict.** No step has a backlog here, so every batch that saves CPU time is a wait on a critical path. Even commits of 10 ms, which triple the
median, leave 159 µs. In the leader's profile, system calls take 27% and Go's scheduler 20%, against 7% for the coordinator's loop and 2% for the store.
Idle threads cost 15%, but the peak rate needs them, so that is left to `GOMAXPROCS`. The latency target needs a faster disk than the one that three replicas share here.

With 35 steps, three runs of c6b766d8 with a later change to collected reports had 298, 294 and 299 µs, a p50 of 3.6, 3.8 and 3.6 ms, and a p99 of 18.9, 20.4 and 16.7 ms.
Their peak rates were 127,700, 116,200 and 124,800 steps/s, alternating with 127,100, 119,800 and 132,600 for 668f91d8. The host withheld about half a core from the second pair.

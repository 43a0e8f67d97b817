# Sessions on every server

## Problem

With 32 runs of `plaza` on 4,000 x 8 slots and three 4-core servers, the cluster made 14,000 to 22,000 of 32,000 calls/s and ended sessions
without a fault. The leader terminated every connection. Its profile had 21% in gRPC's writer and 14% in its reader, and 12% in scheduling.

## Roofline

These counts follow from the protocol, for a worker with 8 calls/s. The time of a message is a relay's CPU time divided by its messages:
roughly 30 µs in the process, and about as much again in the kernel and the test network's tunnel.

| For each call | Before | Record in the report | Also with relays |
| --- | --- | --- | --- |
| Messages to and from workers, without TCP acknowledgments | 3.3: task, report, record, a third of an acknowledgment | 2, the minimum | 2 |
| Of those, at the coordinator | 3.3 | 2 | 0.33, and up to 0.2 batches |
| Its goroutine wakeups, at 2 a message | 6.6 | 4 | About 2, with the encoder's |
| Its time for messages, at 60 µs or 180,000 cycles each | 200 µs | 120 µs | 30 µs |

Four cores have 125 µs for each of 32,000 calls/s, and scheduling, encoding and storing take about 50. So only the last column fits.
The middle column was not measured by itself.

## Design

A relay multiplexes sessions and keeps no state that outlives them, so leases, budgets and barriers are decided where they were. Its
package comment lists the four properties that this needs. The simulation has no relay. Keeping sessions across a failover was not
built: every call needs its recheck anyway. A relay adds a hop, so the coordinator keeps the first 128 sessions for each of its cores.
That number, its weight of 0.4 and the batch interval of 1 ms are estimates, and were not tuned.

## Results

`test/sweep` at time scale 1, with four 8-core machines for workers and stubs. Each row is **one run**, on hosts that withheld up to 33%
of a server's CPU time and 58% of a worker machine's. The rows were not alternated, so their differences are not attributed.

| Code | Calls/s | Records checked |
| --- | --- | --- |
| 668f91d, without relays | 14,000 to 22,000 | No |
| fb7035b, the first version | About 31,000, after 45 s at 5,000 to 30,000 in which 413 sessions ended | No |
| With the changes for failovers below | About 20,000 | No |
| Also with decisions 5 ms apart, batches 2 ms apart and pooled buffers | 21,627; every run within 0.9% of the mean; no election, timeout or repeat | All 5.8 million |

The longer batches showed no gain and were dropped. The limit is now the scheduling goroutine: 99% busy in the last row, with a flat profile
of cache misses. It took 16 µs of CPU time a call in the second row and about 28 in the last. Whether the hosts or the code caused that is open. [Collected reports](collected-reports.md) later raised that limit.
On one 32-core machine with each server pinned to four cores, the third row's code made about 31,000 calls/s in most samples, with dips to 10,000.

## Failovers at that load

With the first version, a frozen coordinator cost about 35 s at a low rate. The profiles showed three causes, which were fixed together:

| Cause | Change |
| --- | --- |
| 32 runs, each too small for a standby, took 10 s to load | Runs share the threshold |
| 35% of the new coordinator's time went to the first use of 4,000 input tables of 128 KiB | Small workers of a large cluster use none |
| Workers left a healthy relay whose coordinator was slow, and overloaded that further | The relay says that it runs, without renewing the lease |

Calls then resumed 3.5 s after a freeze on separate machines, at half the rate, and 122 sessions timed out in the next 30 s. After a kill on one
machine, the full rate returned in about 1.5 s without a lost call. The new coordinator used 3.4 of its 4 cores meanwhile, most of all for encoding inputs.

## The tail of the dependent call's latency

`town.yaml --dispatch-latency --workers 14 --slots 1500 --time-scale 0.25 --steps 10`, one pair on a shared machine, sorted by time:

| | de8214a | With relays |
| --- | --- | --- |
| First calls that start within 250 ms, of 20,000 | 13,707 | 2,105 |
| p50 and p99 of the steps released from 250 to 500 ms | 6.6 and 17 ms | 30 and 213 ms |
| The same after 4 s | 2.8 and 5.3 ms | 2.1 and 9.9 ms |
| The same for the whole run | 3.5 and 11.2 ms | 2.9 and 17.9 ms |
| Server CPU time a step | 272 µs | 293 µs |

So one cause is that the burst of first calls now comes later, presumably through the admission ramp, and delays the first dependent calls.
These 14 workers use no relay. [Later runs](step-latency.md#why-the-p99-rose-after-de8214a) found no higher steady tail.

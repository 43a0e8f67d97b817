# Collected reports, and the roofline of a call

## Problem

With [relays](relays.md), 32 runs of `plaza` on 4,000 x 8 slots still made only 14,700 to 21,600 of 32,000 calls/s on three 4-core servers. The coordinator's loop was
always busy, and took 66 µs a call. A worker of 8 slots sent each report in its own message, and a slot was idle until the next task arrived.

## Design

While every run has a long queue, no slot needs a prompt answer. Workers then hold waiting tasks, and send their reports every fifth of the model's latency, at most
200 ms apart. The [architecture page](../docs/internals/architecture.md#relays) has the conditions and the price: a crashed worker loses the results of one interval. The other mechanisms
below use the same slack. The thresholds are estimates, and were not tuned. Not waking the loop for a report that starts no call (2de64960) saved no CPU time, and was removed.

## Method

`test/sweep` at time scale 1 with 300 B records, on AMD EPYC virtual machines: three servers of 4 cores, and four machines of 8 cores, each with 1,000 workers and their stub.
The machines' tunnels use their cores too. The hosts withheld at most 0.15 cores from a server and 0.85 from a worker machine.

## Result

| Code | Window, s | Saved steps/s | Slowest and fastest run | Loop busy | Server CPU, µs a step |
| --- | --- | --- | --- | --- | --- |
| 75c869eb, before | 60 | 14,670 | -1.4%, +1.0% | 100% | 144 + 82 + 95 |
| a2887ff9 | 60 | 31,216 | -0.6%, +0.8% | 83% | 74 + 47 + 47 |
| | 60 | 31,417 | -0.7%, +0.7% | 62% | 63 + 47 + 48 |
| | 60 | 31,212 | -0.5%, +0.8% | 71% | 66 + 40 + 54 |
| With f9e999de, unchecked | 240 | 27,606 | -0.5%, +0.4% | 78% | 83 + 58 + 64 |
| c6b766d8, and reports collected under a rate limit | 240 | 30,288 | -0.3%, +0.3% | 63% | 68 + 50 + 56 |
| | 240 | 30,613 | -0.3%, +0.3% | 71% | 72 + 51 + 57 |

In the checked runs, every record equaled that of lockstep, and there was no election, session timeout or repeated call.

The unchecked run saturated its loop after three minutes, and varied between 5,000 and 32,000 calls/s until our timeout ended it. Whenever the overload limit fell below
about 10,000 calls/s, workers stopped collecting reports, which made each call more expensive. They now continue under a limit. No limit applied in the last two runs,
so the gain of that change is unmeasured, and it does not explain their higher rate. One more run of the unchecked build was stopped after two minutes, at about 31,000 calls/s.

**A window of 60 s flatters.** It falls within each run's first trial of temporal blocks, which has fewer of the crowd's calls than whole steps have. After about four minutes,
a2887ff9 also mistook its own bottleneck for a prefix cache ([overload](overload.md)).

## Each mechanism by itself

A temporary build of a2887ff9 disabled one mechanism at a time within one run, in turns of 12 s. The first 3 s of each turn are omitted, and no record was checked.
The slots cap the rate near 32,000 calls/s, so most gains can show only in CPU time. The table omits the turns of the sixth minute, when the rate was low with nothing disabled too: 21.9, against 20.0 without `merge` and 22.1 without `fill`.

| Disabled | Thousand calls/s | Coordinator's server, µs a call | Its loop, µs a call |
| --- | --- | --- | --- |
| Nothing, six turns | 30.8 to 33.9 | 59 to 76 | 20 to 31 |
| Collected reports (cc813d24), and so all that depends on them | **21.7, 25.7, 22.8** | 106, 88, 107 | 46, 37, 41 |
| Bursts of one run's calls (593f2eb9) | **28.8, 29.8, 28.0** | 85, 65, 90 | 34, 23, 32 |
| `feed`: batched feeds (bd379095) | 31.1, 31.6, 29.8 | 78, 73, 88 | 32, 27, 28 |
| `merge`: merged batches in a log entry (2ee2b7a0) | 31.2, 30.9 | 79, 78 | 29, 25 |
| `fill`: filling one worker at a time (38636371) | 31.0, 31.9 | 72, 65 | 25, 20 |
| `concurrent`: concurrent scoreboards (1fa42218) | 31.4, 33.9 | 68, 69 | 23, 22 |
| `relay`: relay batches of 10 ms (c2280334) | 30.6, 32.0, 34.6 | 72, 69, 62 | 30, 26, 22 |

The last three showed no gain alone, and we prepared their removal. That was a wrong guess, as a second run with three alternating states showed:

| Disabled | Thousand calls/s | Coordinator's server, µs a call | Thousand packets/s at all servers |
| --- | --- | --- | --- |
| Nothing | 31.2, 30.6, 30.6, 20.6 | 76, 73, 77, 120 | 87, 76, 92, 80 |
| `feed` and `merge` | 31.4, 29.8, 32.1, 25.6, 30.5 | 72, 87, 77, 102, 81 | 79, 92, 84, 82, 83 |
| `fill`, `concurrent` and `relay` | 30.1, 23.6, 19.4, 26.5 | 82, 102, 129, 94 | 107, 101, 88, 96 |

So those three stay, although their shares of that gain are unknown. `feed` and `merge` save about 5 µs a call, which is within the noise, and no gain in rate was shown.
The fewer sessions at the coordinator (31a8f0f0) and the shorter loops over runs and workers (29a53bfb) had no switch. Those, with `merge` and `concurrent`, account for the rise from 14,700 to about 23,000.

## Roofline

A worker makes 8 calls/s, so 1.6 reports share a message. The counts are from the second run's first three turns with nothing disabled, and cycles assume 3 GHz.

| For each call | Least with this design | Measured | Available at 32,000 calls/s |
| --- | --- | --- | --- |
| Packets at the relays | 1.25, and as many TCP acknowledgments | 2.2 to 2.7, with replication | |
| Packets at the coordinator's server | About 0.1: its own 190 workers | 0.3, with 2.5 to 3.7 KB sent | |
| Context switches, at the coordinator and at both relays | One for each packet that arrives: 0.15 and 1.3 | 1.2 and 3.7 to 4.5, with the tunnel's | |
| Cycles of the coordinator's loop | 16,000 for one `plaza` in `BenchmarkCore` | 75,000, with waits for a core | 94,000: **the first limit** |
| Cycles of the coordinator's machine | | 225,000 in the server, and 70,000 in the tunnel and kernel | 375,000 |
| Cycles of a relay's machine | | 140,000 and 105,000 | 375,000 |

Packets no longer limit the coordinator: gRPC's reader and writer take 8% of its profile. The loop takes 25%, encoding tasks 18%, compactions 11% and applying entries 7%.
On a relay, gRPC takes 26%, compactions 18% and applying 10%. The loop needs several times the cycles of one run in a benchmark, presumably because 32 towns do not fit in the CPU caches.

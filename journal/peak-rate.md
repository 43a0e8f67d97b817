# Recovering the highest rate

## Problem

The town's highest rate was 6% to 12% below that of de8214a, and servers needed a quarter more CPU time with one-slot workers.
[Optimizations](optimizations.md) describes the workloads and the machine. Rates are in thousands of steps/s, CPU in µs a step.

## What limits the loop

Counters in the dispatcher, on a loaded machine:

- The admission window and the reservation limit the first 0.6 s. After that the window never did, and the reservation rarely.
- Calls took only 51% to 61% of the time for which the dispatcher held their slots. Prefetching covered one slot in 16, and was off
  about half of the time: the ready queue holds about 16,000 steps, and 8 for each slot are 16,384.
- The dispatcher found a cache that does not exist in three runs of three, with gains of 0.03 to 0.09. A sample was always the first
  call of its batch. It now starts at a multiple of a period. The score then stayed below 2 in one run, against a threshold of 3.5.

## Each change by itself

f4bf92b with switches, in shuffled order. The town has 20 steps, and 2 with one-slot workers.

| Variant | Rate | Server CPU | Server CPU, one-slot | Decision |
| --- | --- | --- | --- | --- |
| de8214a | 96.9, 95.3, 102.9 | 48.1, 48.1, 45.5 | 549, 507, 497 | |
| f4bf92b | 90.5, 88.5, 90.2 | 54.0, 56.8, 52.3 | 633, 644, 629 | |
| One waiting task for 2 slots, from 2 ready steps a slot | 96.8, 97.6, 98.4 | 49.2, 47.9, 48.5 | | Kept for short calls |
| 2 partial log entries instead of 4 | 96.2, 92.7, 94.3 | 50.8, 51.7, 49.3 | 611, 596, 610 | Kept |
| Without deferred notices | | | 675, 654, 670 | Notices restored |
| Without them and the finer buffer pool | 91.6, 92.9, 90.8 | 56.4, 56.6, 55.0 | | Pool restored |
| Samples first in their batch | 96.8, 93.5, 90.7 | 52.4, 52.5, 52.6 | | Rejected: false blocks delay snapshots |

Deeper prefetching applies below a mean latency of 50 ms, from a mean of 64 slots a worker, and without a cache. It does nothing for
slower models. The pool was not timed alone: it is 2% of a server's profile and gains no rate, so it was deleted again. The effect of 2 partial entries on
commit latency was not measured.

## Result: 8ba663b against de8214a

The town has 60 steps. 8ba663b also has the second pass over the worker's CPU time. All records equal lockstep.

| Figure | de8214a | 8ba663b |
| --- | --- | --- |
| Rate | 109.1, 111.0, 113.0, 113.6, 113.6 | 114.5, 115.8, 119.2, 119.5, 119.2 |
| Server CPU | 50.3, 48.0, 46.8, 47.4, 47.5 | 45.7, 45.4, 43.9, 44.5, 44.4 |
| Worker CPU | 100.1, 98.5, 97.6, 98.0, 97.5 | 94.0, 93.9, 91.8, 91.7, 92.8 |
| Verify, million records/s | 1.70, 1.63, 1.76, 1.79, 1.79 | **1.69, 1.51, 1.63, 1.57, 1.58** |
| Server CPU, one-slot | 527, 479, 469 | **585, 566, 573** |

With one-slot workers the profile has a larger share of socket reads and goroutine wakeups than before.

## Not kept, and wrong guesses

The first two are single runs on a host that withheld CPU time.

- One connection a worker took the one-slot figure from 580 to 547, but heartbeats would wait behind records.
- One partial entry took it to 513, but every record would wait for the preceding commit.
- Starting steps in order of agent index cut memtable insertion from 19% to 9% of a profile. Scheduling and encoding lost their
  spatial locality, and the total fell by only 3% on a loaded machine.
- On that contended host, `lowest_step` beat `auto` in three rounds of three, so false blocks seemed to cost rate. The table refutes that.
- The scheduling goroutine was the first suspect. It is 14% of the servers' profile, mostly in the scoreboard, and was left unchanged.

## Across machines

One machine hid a loss. On three 8-core servers with 16 x 512 slots on four more machines, the rate was still about 5% below de8214a.
Cutting the scheduling goroutine's time ([coordinator-core.md](coordinator-core.md)) followed. Thousands of steps/s, in alternating pairs:

| Commit | de8214a → that commit |
| --- | --- |
| 8cc0b8a | 138.6 → 134.7, 130.3 → 128.8, 136.3 → 125.0 |
| 4d543ab, first set of machines | 126.9 → 166.4, 166.6 → 160.3 |
| 4d543ab, second set | 100.0 → 93.6, 100.5 → 100.4 |

The machines' own speed changed by 30% between the later runs, so those show neither a gain nor the absence of a small loss.

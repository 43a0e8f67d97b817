# Side by side with Ray and asyncio

## Problem

A scoreboard of 200 lines in Python applies the same readiness rule. With Ray actors or one asyncio process as its workers, and PostgreSQL for its records,
it ties outstep whenever the slots are the limit. The targets were 3x Ray's rate at zero latency, 1.3x asyncio's CPU time at 1,000 calls/s, and 0.03 cores for a waiting `outstep run`.
**All three are missed.**

## Method

Each system got three cores of an idle 32-core AMD EPYC virtual machine, shared with one model service in Go. The town has 2,000 agents and 300 B records. outstep ran three replicas and
two workers; the peers ran one PostgreSQL server without a replica. Runs alternated, and all records of equal length had equal digests. The commit is 7d7b303c.

| Case | outstep | Peer | Ratio |
| --- | --- | --- | --- |
| Zero latency, steps/s | 10,613, 12,653, 13,109 | Ray: 6,145, 7,098, 7,194 | 1.7x to 1.8x |
| 100 slots and calls of 0.1 s, wall time, s | 16.84, 16.83, 16.84 | asyncio: 16.68, 16.67, 16.66 | 1% slower |
| The same, CPU µs a call | 1,003, 878, 934 | asyncio: 511, 474, 460 | 1.9x to 2.0x |

The release 14321e1b had 9,460, 11,343 and 12,955 steps/s, and 1,045, 917 and 905 µs.

## What stands in the way

**At 1,000 calls/s, the cost is wakeups of five processes.** The leader takes 37% of the CPU time, the workers 33% and the followers 28%. In each, a fifth to a third is Go's scheduler and its monitor thread,
and the kernel takes 41% overall. Commits are already batched for 10 ms.

| Option, three runs each on a host that withheld CPU time | Gain in CPU time | Why not |
| --- | --- | --- |
| Workers send one message in 5 ms | None at calls of 0.1 s; up to 6% at 1 s | |
| One in 10 ms | Up to 9%; 6% to 11% | A crashed worker loses the paid results of that interval, to save a tenth of a core. |
| `GOMAXPROCS=1` for all processes | 10% to 15% | It is the server's limit at high rates. |

**At zero latency**, the model service takes a fifth of the three cores and the measuring script 8%, so 3x would need half of outstep's CPU time. Its workers take 41% of that, mostly in
[`net/http`](worker-overhead.md), and the two followers 27%, for which the peer has no counterpart.

**A waiting `outstep run` took 0.28 cores** on a loaded machine, of which the servers took 0.24, with about 2,000 context switches a second each. Their Raft ticks, disk clocks and read probes have
periods of 25 ms, from which a failover in 0.3 s follows. Reaching 0.03 needs groups that stop their heartbeats while idle, and so a second failure detector. That was not built.
The same wakeups are why [llama.cpp on the same cores](real-model.md) is slower than in lockstep.

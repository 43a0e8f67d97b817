# Where the main job's time goes

## Question

The main job had only been timed for 600 of its 5,000 steps with 1,000 worker processes, and only by its wall time. On one machine, those
processes take the servers' cores. So separate machines had to answer: with all 10^8 calls on 1,000 one-slot workers, and calls so short that
the system is the limit, how much of a slot's time is lost, and to what?

## Method

```sh
outstep bench examples/full.yaml --servers ... --stubs ... --workers 1000 --set model.url=http://127.0.0.1:9000/step
```

Commit 8c4bb40b ran once, with 20,000 agents, 5,000 steps and 1,000 worker processes. **Only the calls were shortened**, to time scale 0.02
(6 to 160 ms), since the job otherwise takes 28 hours. That magnifies every overhead 50 times. The machines were nine 8-core AMD EPYC virtual
machines, at least 2 ms apart: three servers, and six with 166 or 167 workers and one stub each. Their traffic passed through a tunnel that uses
their cores, and their speeds can differ by 2x.

The status was sampled every 0.5 s, and every 45 ms near the end. The servers' metrics were read every 10 s, and each machine's `/proc` counters
every 5 s. `outstep bench` now prints the rows on slots and calls itself.

**The limit** is the sum of the calls' nominal latencies over 1,000 slots. The longest chain of dependent calls takes only 532 s. No other resource
is near: the leader sends 56 MB/s, and each replica writes 19 MB/s.

## Result

All 100,020,000 records equal lockstep. No call was repeated, and no fault occurred.

| | Measured |
| --- | --- |
| **Wall time** | **2,464.9 s, which is 1.24 times the limit of 1,992.2 s.** The scheduler takes 1,997.1 s in virtual time, and shared lockstep 2,670.7 s, both without overhead. |
| Submission, before that | 0.2 s, in one request |
| Start | Admission control limited the calls for 4.2 s. |
| Steps | Each tenth had 38,600 to 42,200 calls/s, against a limit of 50,200. |
| Workers finished | Half at 2,464.5 s, 90% at 2,464.5 s, the last at 2,464.6 s; the status showed completion at 2,464.7 s on this clock. **The tail is under 0.2 s.** |
| Check of all records, afterwards | 189.5 s on one machine |
| One call, as its worker sees it | Median about 16 ms, slowest 1% above about 110 ms, mean 22.5 ms; the nominal mean is 19.9 ms. Nine calls took over 0.5 s. |
| One write of the leader's log | Median 1 to 2 ms, slowest 1% above 8 ms |
| A slot's time | 80.8% the model's nominal latency; 10.5% further time within calls; 7.9% between calls; 0.8% free although a step was ready; **0.01% waiting for dependencies** |
| The leader's machine | 37% computing; 31% in the kernel and interrupts, at 96,000 packets/s; 0.7% waiting for the disk; 28% idle; 3% withheld by its host. The scheduling loop was 80% busy. |
| A follower's machine | 5% computing; 5% to 6% in the kernel; 1% waiting for the disk; 76% to 87% idle, waiting for entries; 3% to 12% withheld |
| A workers' machine | 34% to 40% computing; 27% to 30% in the kernel; no disk; 23% to 31% idle, waiting for the model; 3% to 16% withheld. A call costs its worker about 570 µs and its stub 145 µs. |
| Why the last ones were last | They had drawn the longest of the last step's calls, which take up to 160 ms. Machines whose hosts withheld 14% to 16% sent 11% fewer bytes to their stubs, and the queue gave their share to the others. |

The percentiles of a call come from histogram buckets at 16, 64 and 128 ms, and agree with the exact ones of the short runs below.

## What stands in the way

The tail and the dependencies cost nothing. The loss is **4.7 ms a call**, which is 19% here and would be 0.5% with the real calls of 1 s.

- **2.6 ms are within the call.** The stub is on the same machine, so this is no network. With 167 processes on 8 cores that are 70% busy, each of a
  call's wakeups probably waits for a core, but run-queue delays were not measured. A process that wakes 40 times a second costs six times as much a call as a saturated worker,
  and [four passes](worker-overhead.md) found no large remedy but to replace `net/http`.
- **1.9 ms are between calls.** A one-slot worker has one [waiting task](prefetch.md). After a call of 6 ms, the round trip through a loop that is
  80% busy can outlast it. A second waiting task would need a ready queue of 16 steps a slot, and this town has 15.5.
- **The leader does nearly all of the servers' work:** 3.65 of 4.98 cores. In its profile, the loop takes 17%, sending to sessions 14%,
  receiving from them 13%, and the system calls under those and gRPC 17%.

None of these matters at real latencies, so the main job got no further speed work. The hard case is many runs.

## After many runs, inputs and guesses

The same machines then ran 60 steps, alternating the release 14321e1b with 91761a6f. The output of the first of three pairs was lost.

| | 14321e1b | 91761a6f |
| --- | --- | --- |
| Wall time, s | 31.56, 32.24 | 32.06, 32.15 |
| First tenth, calls/s | 23,400, 23,800 | 30,300, 32,300 |
| Mean of the later tenths, calls/s | 40,900, 39,900 | 38,500, 38,100 |
| Server CPU time, µs a step | 121, 129 | 128, 133 |
| One call: median, p99, ms | | 16.4, 110; 16.9, 114 |

The start is faster, but **the steady rate is 5% lower**, which is 1.3 ms a call. The servers' extra CPU time is 5 µs a step, and a profile of saturated workers showed 4%
more, spread over the whole call path.

## The hard case: 1,000 runs

With 4,000 workers of 13 slots on the same machines, three shards and calls of 1 s, 91761a6f had 1,000 uneven runs in 50 groups. The slots allow 52,000 calls/s.

| Settings | Calls/s | Scheduling loop | Limit |
| --- | --- | --- | --- |
| Defaults, 3 minutes, all 4.6 million records checked | 12,000, and 5,100 in the worst 10 s | 80% busy | Admission control lowered the limit of a stub that has none. |
| Defaults, 30 s, unchecked | 8,200 | 74% | The same |
| `calls_per_endpoint=100000`, 30 s, unchecked | 28,800 | 99% | The loop, while its machine had 4.2 of 8 cores in use |
| Defaults at f222093f, with admission control fixed, 2 minutes, unchecked | 17,600: 35,000 at first, and 8,400 in the worst 10 s | 96% | The loop. These were other machines, four of them for workers, and the coordinator's host withheld 19% of its time. |

No test on one machine had shown the first of these. **What stands in the way is the single scheduling loop:** it needs 34 to 55 µs a step here, and 50,000 calls/s
with slack allow 12. [Many active runs](many-active-runs.md) has its profile, and [rounds](rounds.md) the change that reached that rate.

## After rounds

Commit 4557187d ran the whole job once more by the same method, on other machines, whose hosts withheld less CPU time. So the two wall times do not compare the commits.
All 100,020,000 records equal lockstep, and no call was repeated.

| | Measured |
| --- | --- |
| **Wall time** | **2,330.4 s, which is 1.17 times the limit of 1,992.2 s** |
| Submission, before that | 0.14 s |
| Steps | Each tenth had 41,500 to 44,500 calls/s, against a limit of 50,200. |
| Slots finished | Half at 2,330.19 s, 90% at 2,330.23 s, and the run at 2,330.41 s. **The tail is under 0.2 s.** |
| Check of all records, afterwards | 152.6 s on one machine |
| One call | Median 16.0 ms, slowest 1% above 108.9 ms |
| A slot's time | 85.5% the model's nominal latency; 9.4% further time within calls; 4.9% between calls; 0.2% waiting for limits; under 0.05% for dependencies |
| The leader's machine | 41% computing; 34% in the kernel and interrupts, sending 60 MB/s; 0.5% waiting for the disk; 24% idle. The scheduling loop was 86% busy. |
| A follower's machine | 7% to 9% computing; 6% to 7% in the kernel; 1% waiting for the disk; 82% to 84% idle, waiting for entries |
| A workers' machine | 36% to 44% computing; 30% to 33% in the kernel; no disk; 18% to 33% idle, waiting for the model; up to 5% withheld |
| Why the last ones were last | The tail is about one longest call of 160 ms. The last calls were not traced. |

The loss is 3.4 ms a call, in the same two places as before.

On one 32-core machine, three alternating pairs compared the release 14321e1b with 81e6a4a2. The host withheld CPU time from the first two pairs.

| | 14321e1b | 81e6a4a2 |
| --- | --- | --- |
| `festival.yaml --steps 30 --time-scale 0.02 --workers 1000 --slots 1`, wall time, s | 29.13, 26.24, 24.15 | 27.78, 23.82, 23.67 |
| `town.yaml --steps 60 --time-scale 0 --workers 8 --slots 256`, steps/s | 91,459, 107,022, 115,334 | 101,930, 104,180, 108,110 |
| Its servers' CPU time, µs a step | 56.1, 44.6, 43.1 | 47.9, 47.2, 47.4 |

So the main job's town is no slower, but **in the quiet pair the highest rate is 6% lower**, and the servers need 10% more CPU time.

# Rounds: one scheduling loop on several cores

## Problem

With 1,000 runs on 4,000 workers, the loop saturated at 23,000 to 28,800 calls/s, and took 30 to 35 µs a step. [Many active runs](many-active-runs.md) proposed several
coordinator cores in one process, each with whole groups and whole workers.

## Why there is still one core

Checked against the code, that design keeps budgets and priorities exact, but not the rest:

- A slot idles beside another core's ready step until the allocator has drained and moved its worker.
- `calls_per_endpoint` and each measured capacity would be divided, and the parts would compete like separate clusters.
- A worker announces its counts of calls to one core, but the ledgers that need them after a failover may be in any.
- It saves no CPU time. At 23,000 calls/s the coordinator's machine was 73% busy, so the cost of a step had to fall anyway.

Most of the loop's time was cache misses, and half of it belonged to one run at a time. So the loop now batches by run, and shares that half out.

## Design

While workers collect their reports, and at least 16 runs are running, reports and feed messages wait for a round, every half report interval. To the rest of the `Core` that is
a slower network, so no promise depends on it. Every other event is handled at once, after the earlier reports of its session.

| Phase | Runs on |
| --- | --- |
| Reports, sorted by run, with the run, call, worker and next waiting call prefetched | The loop |
| Saved steps. Each run gets a share of the value budgets, and defers its changes of the call index and its cancels. | Several cores |
| Scoreboards, and the ready queues | Several cores |
| Starts, in the order of groups, priorities and runs | The loop |
| The workers' counts of calls, the inputs, and the sessions' outboxes | Several cores |

This replaces the deferred visits of runs with long queues.

## What the real profiles added

| Finding | Change |
| --- | --- |
| 43% of the records overtook their report, and each then caused a cancel message and two visits of its run. | The cancel waits for three report intervals. `BenchmarkStudio` now sends none. |
| Garbage collection took 21 of the coordinator's 188 µs a step. | The server raises its garbage to eight times the scanned bytes, within 300% and an eighth of its memory. |
| Two copies of `BenchmarkStudio` on a loaded machine took 34.7 and 25.8 s of CPU time, the second with huge pages. | The server requests them for a heap with 128 MiB to scan. |
| The overload limit took the wait for a round's end for a backlog, and the rate dipped every 6 s. | It ignores one round interval. |
| Each new session caused a full pass and a save of every ledger, so lost sessions prolonged the overload that ended them. | Both are spaced by their cost. |
| After a failover, each worker started a goroutine for each run that it had served, and learned of the new leader up to 3.5 s late. | One goroutine |
| The new leader spent 2.4 s of a core on collapsing its growing heap into huge pages. | Each collapse is followed by a pause. |
| The lowest of 1,000 unsettled latencies set the report interval, which was 0.06 s after a failover. | Their mean |
| After a failover, a town of 20,000 agents got a thousandth of the value budgets. | Shares by agents |

**Wrong guesses.** The earlier benchmark, whose agents stand still in a row and call one endpoint, cost a third of a real step, so prefetching seemed useless. It had also been tried only
within one message of 2.6 reports, which leaves nothing to overlap. And a loop that is 95% busy need not be computing: in one run it had 58% of a core, and waited for one otherwise.

## Results

Three 8-core servers with 3 shards, 4,000 workers of 13 slots, and 1,000 uneven runs in 50 groups. Each row is one run of `test/sweep`, with unchecked records. The machines' tunnels take
about 1.5 cores of each server.

| Build | Steps/s | Loop busy | CPU time of the three servers, µs a step |
| --- | --- | --- | --- |
| Before, with a fixed `calls_per_endpoint` | 22,998 | 95% | 188, 133, 134 |
| Rounds, with that limit. One machine of workers had 17% to 30% steal. | 33,997 | 93% | 145, 119, 102 |
| The same with huge pages and `GOGC=300` | 46,388 | 95% | 97, 88, 71 |
| With both built in, default limits, cheaper compactions, 10,000 stored runs, a burst of submissions and 500 pauses | 50,574 | 68% | 80, 78, 73 |

Huge pages and the garbage limit were not measured apart on the cluster.

**`BenchmarkStudio`** times the `Core` alone on six cores of an otherwise idle EPYC machine, in µs a step. The rows ran alternately, and the last three at the same time.

| Build | Three runs |
| --- | --- |
| Before | 10.1, 18.4, 15.7 |
| Rounds, without the prefetching for reports | 7.3, 9.6, 8.9 |
| Rounds | 6.9, 9.5, 9.1 |
| Rounds, and the workers' counts of a round's starts updated concurrently | 6.0, 9.1, 8.1 |

So the gain of prefetching is within the noise there, where the benchmark has the caches to itself. On a loaded machine it cut the reports from 4.8 to 3.7 µs, in single runs.

**One run** has no rounds, but its cost may have risen. `BenchmarkCore/plaza` took 4.7, 5.0 and 5.1 µs a step before, and 5.2, 6.5 and 5.1 after. One run on 4,000 workers took 6.4, 9.1 and 8.0, and
then 7.2, 8.9 and 8.7. The later build ran beside two more benchmarks and includes other changes, so these figures decide nothing.

**Twice the load.** At time scale 0.4, the fourth build made 71,079 steps/s for four minutes, between 43,183 and 85,477 in windows of 10 s. 32 sessions timed out, all from one machine of workers,
and 385 calls were repeated.

**Failovers.** With that build, 90% of the rate was back 5.8 and 6.7 s after a kill, and no call was repeated. A later kill, after 3.5 minutes, [never ended](studio.md#a-failover-that-never-ended).
With that fixed, a kill on a slow host, whose rate had already fallen to 34,000, took about 12 s.

**Ten minutes, with every record checked.** Commit 81e6a4a2 made 50,421 calls/s, and at least 45,712 in any 10 s, and its 35.7 million records equal lockstep. The loop was 74% busy, and 99% during the burst
of submissions. Groups were between -13.4% and +1.0% of their shares, and the slowest had no ready step. **678 sessions timed out without a fault, and 1,718 calls were repeated.** They came in bursts, each from one or two machines of workers, also
from one whose host withheld only 2%. Each machine's 667 workers share one process, which reached 9 GB, since every worker keeps the settings of every run. Its garbage collection is a suspect, but was not measured.

## What stands in the way

- **The loop takes 12 µs of CPU time a step on the cluster**, which is 61% of a core. Reports take 2.6 and starts 2.9. Its own part of the concurrent phases takes 2.4, because only two or three
  other cores are idle. Visits, ledgers and the rest of the saved steps take the remainder, and no function has over 5%. Handing the outboxes to another goroutine would save 0.8.
- **A failover reads every step between a run's lowest and highest clock.** After 3.5 minutes those were up to 28 steps, in compacted blob files. The 1,000 loads then took 12 s, beside a storm of
  sessions, against 2.2 s in a younger cluster. Decompressing blocks took two thirds of the reads. Only runs with 6,250 such agent steps have a standby.
- **Each announcement has a count for every run**, which is 4 million at a failover. They take the loop about a second, and their decoding takes other cores longer.
- **One run with a limit on its calls ends the collection of reports for all**, and with it the rounds, since no slot becomes free for it while tasks wait at every worker.

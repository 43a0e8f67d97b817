# The cost of many active runs

## Problem

On three 8-core servers, 1,000 small runs got 15,500 of the 52,000 calls/s that 4,000 workers allowed, and pausing them nearly stopped
the cluster. The profile of `BenchmarkManyRuns` showed three costs that grew with runs or workers: each decision visited every run, each
slot compared all runs, and each [ledger](shared-accounts.md) listed every worker.

## What changed

| Cost | Change |
| --- | --- |
| Each decision visited every run | It visits the runs with an event or a due deadline. A full pass, at most 100 ms apart, computes shares and intervals. With up to four further runs every decision is one, so small clusters behave as before. |
| Each slot compared all runs | A heap of groups, each a heap of lanes, each a heap of runs. A lane has the runs with the same endpoints, so a full model server costs one comparison instead of one for each run. |
| Each ledger listed every worker | [Shared accounts](shared-accounts.md) |
| A pause or completion was a round trip with every worker | A barrier goes to the holders of the run's calls, and the end of a run to the workers that have had one. |
| A health check compared every run with every silent worker and call | Each run lists its own calls. Before that, one run of the large benchmark collapsed to under 100 calls/s, with 99% of the loop in that check. |
| A submission scanned all workers and routing tables | Ledgers list their workers, and endpoints count their tables. |
| Runs took turns call by call | Bursts of half a share, from 16 runs |
| Reports were collected only if every run had a long queue | From 16 runs, only the sum of the queues counts. |
| A feed sent a message for each step | A server with 64 feeds and 2,000 messages a second lets each wait for a fifth of its latency. |
| Each report caused a visit of its run | While reports are collected, the successes of a run with a long queue wait for the full pass. |

We rejected exact wake-ups for everything that depends on other runs, such as the shares of runs whose models fail. A missed one would be a
stall, whereas the full pass bounds any omission to 100 ms. The property tests check the invariants of the deadlines and the queue before each decision.

## The wrong guess: scans were not the main cost

With every scan gone, `BenchmarkManyRuns` still took 24.4 µs a step for 1,000 runs, against 9.8 for one run on the same 4,000 workers (idle 32-core EPYC, each report and step in
its own message; 127 µs before, on a loaded machine). The profile is flat, and its time is in cache misses. A step touches its run three times, at its start, report and save, and each
time about 25 cache lines: the run, its ledger, queue, routes, breakers and scoreboard. A thousand runs at 50 steps a second each find all of those evicted. The floor of
about 1 µs holds only for steps that come in batches of one run, which hardware and software can prefetch. So all later changes aim at fewer and longer visits.

## Results

**64,000 agents at zero latency**, with `test/sweep/local` on an idle 32-core machine: three servers of 3 cores, 8 workers of 1,024 slots, windows of 7 s, records unchecked.

| Build | One run, steps/s | 256 runs, steps/s | Ratio |
| --- | --- | --- | --- |
| Before | 104,075, 103,110, 107,797 | 66,863, 56,210, 59,100 | 64%, 55%, 55% |
| After | 115,536, 103,072, 102,932 | 97,756, 83,524, 79,521 | 85%, 81%, 77% |

The builds ran alternately. One run kept the loop only 69% to 80% busy, so the ratio flatters both. For each step, the loop took 15 to 18 µs with 256 runs before, and 10 to 13 µs after.
With one run it took 6.4 to 7.0 µs before and 6.9 to 7.5 µs after, at the same rate. On a noisier host, the shared accounts, heaps, barriers and bursts alone gave 78% in a single trial, against 47% to 62%.
The changes were not timed one by one.

**`BenchmarkManyRuns`**, which now collects reports and saved steps as the real processes do, takes 8.4, 10.9 and 11.8 µs a step for 1,000 runs on 4,000 workers, and 6.1 to 7.0 µs for one run.
Prefetching a report's whole run, queue and ledger gave 9.0, 9.0 and 11.4 µs, which is within the noise, so we dropped it. The benchmark has the caches to itself, and one shard.
A real server shares them with its store and its sockets, and took about three times as long:

**1,000 uneven runs in 50 groups** on separate machines: three 8-core servers, 3 shards, 4,000 workers of 13 slots, and calls of a second. That build lacked the last row
of the table above, and the cheaper submissions.

| Setting | Calls/s of 52,000 | Notes |
| --- | --- | --- |
| The previous release | 15,500 | Runs of 200 agents |
| Defaults | 12,027 | All 4.6 million records were right. Admission control limited the shared endpoint to 900 to 2,500 calls, although it has no limit. |
| `calls_per_endpoint: 100000` | 28,848 | The loop was 99% busy, and its server used 4.2 cores. Groups were within 1.5% of their shares. `status` took 368 ms at p99, and 1,000 submissions 22 s. No session ended. |

In the last row the loop took about 30 µs a step:

| Part | µs a step |
| --- | --- |
| Reports | 6 |
| Saved steps, and sums of progress | 6 |
| Choosing and starting calls | 4.5 |
| Scoreboards' checks and ready queues | 3.5 |
| Other visits of runs, and health checks | 4.5 |
| Inputs, ledgers and outboxes | 3.5 |
| Status requests and the rest | 2 |

Pausing 500 runs, 100 submissions a second, a failover and 10,000 stored runs were not measured at that load.

## Several loops seemed to be needed

[Rounds](rounds.md) later reached the rate with one loop, and replaced the deferred visits. This was the plan before that.

50,000 calls/s at 60% of a core allow 12 µs a step. The deferred visits can remove at most about 4 of the 30. Moving the feeds and scoreboards to other goroutines would
remove about 8 more, and would add a queue to each dependent step. Reports, starts and outboxes alone take 14 µs, and they need the shared state. So that move was not built.

The leader's server had almost four idle cores, and the followers five each. Three or four loops would therefore fit, even in one process, and each would keep fewer runs in its caches.
The simplest division that keeps every promise exact:

- Each loop is a whole `Core` with its own groups and workers. Budgets, priorities, barriers and ledgers are then local, and all cores can share the log of shard 0 and its failover. The
  roster needs one worker list for each.
- An allocator moves whole workers between the cores every few seconds, by the groups' weights and `DemandedSlotCount`. A move is a drain and a new session. With 4,000 workers, that is fine enough for
  weights within 5%. Below some 10,000 calls/s there is one core, as today.
- Endpoints are the hard part: `calls_per_endpoint` must be divided among the cores like slots, and each would learn the capacity of a shared model server by itself, as separate clusters do.
- One group can then use only one loop, unless its budget is divided too. A fork needs its origin's entry, but not its core.

Still growing with runs times machines: a loopback URL gives each run a route for each machine.

## Questions for separate machines

One machine cannot hold 4,000 workers beside three idle 8-core servers, and its caches hide the loop's real cost. So ten machines have to answer:
does the coordinator's whole server, not only its loop, have the cores for 50,000 calls/s, and what do pauses, submissions and a failover cost at that rate?

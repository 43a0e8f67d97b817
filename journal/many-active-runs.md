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

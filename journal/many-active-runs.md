# The cost of many active runs

## Problem

On three 8-core servers, 1,000 small runs got 15,500 of the 52,000 calls/s that 4,000 workers allowed, and pausing them nearly stopped
the cluster. The profile of `BenchmarkManyRuns` showed three costs that grew with runs or workers: each decision visited every run, each
slot compared all runs, and each [ledger](shared-accounts.md) listed every worker.

# One worker list for all ledgers

## Problem

A run's [ledger](budgets.md) listed every worker with its count of calls, so that the next coordinator could tell how much of the
reservation had been used. Each run saves its ledger about twice a second. With 1,000 runs and 4,000 workers, `BenchmarkManyRuns` wrote
1,541 bytes to the catalog for each call, which is 80 MB/s at 52,000 calls/s, and the coordinator held 4 million accounts. Each
worker that connected was also added to a list of waiters in every run.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| List only the workers with a count | A run that lasts a minute has used nearly all of them. |
| Store each changed account under its own key | One more write to shard 0 for each call, and a failover reads 4 million keys. |
| Reserve at least one call for each worker, and save less often | Constant cost for each call, but a crash can waste 4,000 calls of each budget, and each new worker still rewrites 40 MB. |
| Give each run a fixed subset of the workers | Slots would idle, or weights would be missed, whenever demand moves. |
| Let workers log recent calls, and count from a call id | It needs a protocol that trims the log, and still a list of workers. |
| One sum over all workers | Exact, but one lost worker hides the refunds of all others, which a cluster of three workers would notice. |
| **64 sums, and one list in the roster** | A ledger has under 200 bytes. A lost worker hides the refunds of one worker in 64. |

The successor never needed the single counts. It releases the reservation only once every worker has announced, and then the
difference of the sums is the number of calls. A list is named by a hash of its content, and is proposed before the first ledger that refers
to it, so no new atomic command was needed.

The coordinator still mirrors each worker's count of each run that it has served, to correct the ledgers when a worker
reconnects. That is one map entry, which a call updates.

## Result

The catalog gets 5.7 bytes for each call instead of 1,541. The property test of the ledger, which counts what the model receives under
failovers, drains and lost workers, passes with separate accounts and with all workers in one.

What remains: each change of the worker list makes every reserving run save its ledger once. Those saves share a batch.

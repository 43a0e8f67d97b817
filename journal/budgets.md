# Budgets that survive crashes

## Problem

The call count was the saved steps plus a count of failed calls that was saved once a second. Calls in flight existed only in the
coordinator's memory. With a budget of 4,000 calls, 1,000 slots and calls of 0.3 to 1.7 s, we killed every process after 2,500 calls and
resumed. The model received 5,000 calls in each of three runs, and the status said 4,000. A token budget saw only what responses
reported, so it did not limit timeouts, calls in flight or a misspelled name.

## Counting calls

Whatever a crash can forget must be saved before it is spent. The options differ in what happens to the unused part.
All but the last were rejected on paper.

| Option | Objection |
| --- | --- |
| One Raft entry before each call | It adds a commit to every step of the critical path. |
| Reserve blocks, and charge the whole block at a failover | Each failover inflates the count, so a budget equal to the run's need no longer completes. |
| Blocks, and recount as saved steps plus announced calls | It misses calls that failed, and were reported to the old coordinator, since the last save. |
| Blocks, and ask the workers of the roster for their counts | A worker can take calls, crash and leave the roster between two saves. The two lists would have to be saved in order. |
| **Blocks, each with the workers that may use it and their counts** | About 12 bytes a worker in each save, and one commit before a new session gets tasks. |

The comment on `Ledger` in `internal/schedule/budget` derives the invariant. Three counterexamples shaped it:

- A deposed coordinator and its successor can both learn of one refused call, and both spend the refund. So a reservation
  limits starts, not the net count, and a refund is usable only after the next save.
- A worker can report to the successor, which releases the reservation, and then return to the deposed coordinator. So each session
  waits for a save, which a deposed coordinator cannot make.
- An announcement that was delayed in a frozen relay carries a count that is too low. So sessions are numbered.

In the experiment above the model now receives 3,772, 3,810 and 3,847 calls, and the status says 4,000.

## The size of a reservation

A reservation is renewed when half is used. Its unused part is the overcount if the coordinator and a worker crash together.
`BenchmarkReservation` runs 1,000 slots for a minute of virtual time, with exponential latencies. Each cell is the share of idle slot
time, the mean unused calls, and the saves a second. The idle share includes the wait for the first reservations.

| Size | 1 s calls, 2 ms saves | 1 s, 100 ms | 50 ms, 2 ms | 50 ms, 20 ms | 50 ms, 100 ms |
| --- | --- | --- | --- | --- | --- |
| A quarter of the slots | 0.01%, 186, 8 | 4.1%, 83, 6 | 0.07%, 147, 156 | 42%, 4, 50 | 87%, 0, 10 |
| At least the starts of 200 ms | 0.01%, 213, 8 | 3.3%, 97, 6 | 0.01%, 2,959, 10 | 0.06%, 2,591, 10 | 29%, 941, 8 |
| At least the starts of 1 s | 0.01%, 766, 2 | 0.27%, 660, 2 | 0.01%, 14,873, 2 | 0.06%, 14,510, 2 | 0.39%, 12,692, 2 |
| 50 ms, or 4 save latencies | 0.01%, 213, 8 | 0.30%, 699, 2 | 0.01%, 715, 40 | 0.28%, 2,810, 11 | 0.80%, 12,582, 2 |
| **200 ms, or 4 save latencies** | 0.01%, 213, 8 | 0.30%, 699, 2 | 0.01%, 2,959, 10 | 0.07%, 3,121, 9 | 0.80%, 12,582, 2 |

The price is that a sudden stall of shard 0 now stops new calls after 0.1 to 0.2 s, where they used to continue until the ready queue
was empty. A sudden burst also takes one commit for each doubling of the reservation.

On real processes the ledger's cost was below the noise. These are three alternating runs of `examples/town.yaml` with 1,000 slots on a
loaded 32-core machine:

| | Before (e9bf3dc) | After (cc649c4) |
| --- | --- | --- |
| Steps/s at time scale 0, 20 steps | 61,159; 77,388; 79,252 | 81,973; 81,471; 76,294 |
| Efficiency at time scale 0.1, 4 steps, a budget of exactly 80,000 calls | 0.891; 0.892; 0.895 | 0.891; 0.894; 0.897 |

### The bytes of a save

At first each save rewrote the run's whole catalog entry, and each name resolution returned the workers' accounts. The ledger now has its
own command and key, and readers get it without the accounts. Encoded bytes with 1,000 workers, at about 10 saves a second:

| Prompts | A save, before | After | A resolution, before | After |
| --- | --- | --- | --- | --- |
| 4 KiB | 16,147 | 12,021 | 16,147 | 4,137 |
| 128 KiB, the limit | 143,127 | 12,021 | 143,127 | 131,117 |

Saving only the changed accounts would gain little: most workers get a task between two saves of a fast run.

## Token budgets

One rule covers calls in flight, timeouts and calls lost in a crash: every counted call that has not reported its cost is charged the
mean. The number of such calls is a difference of two counts, so usage that a crash forgets is charged without a reservation of its own.

The mean is undefined at first, which is when a small budget is passed by most: 30 calls of 100 tokens started together under a budget of
1,200. A fixed slow start would delay every run that has a budget. An assumed cost delays only those whose budget is below 10,000 times
their slots. That run now makes 12 calls.

Pausing at the first response without the budget's name was rejected, since a service may omit `usage` from steps that call no
language model, and those answer first.

Wrong guess: that the margin for an uncertain mean could apply to failed calls forever. It paused a run slightly before the mean said that
the budget was spent, so `resume` was accepted instead of refused. After 8 measurements the margin now applies only to calls in flight.

### Free steps

In a real town most steps call no language model, and report nothing. The first rules took each of them for a measured call of cost 0.
On a local cluster with 20 agents, 50 steps and 32 slots, at 100 tokens a paid call:

| Service | Budget | Calls under the first rules | Calls now |
| --- | --- | --- | --- |
| Stops reporting after 30 calls | 10,000 | All 1,000 | 103, paused |
| Renames its total after 30 calls | 10,000 | All 1,000 | 100, paused |
| 2 paid calls and 397 free ones, then status 500 | 5,000 | 231 failures in 25 s, and running | 48 failures, paused |
| The first 60 steps are free | 100,000 | 10, paused wrongly | All 1,000 |
| 40 paid calls, then `{}` | 4,200 | All 1,000 | All 1,000 |
| 40 paid calls of 0.5 s, then an immediate `output` | 5,000 | All 1,000 | All 1,000 |

Rejected on paper: charging every response without the name, or pausing after a number of them in a row. Either pauses a town at night.
Latency alone would pause a run whose service is slow under load, and content alone one whose sleepers write an `output`, so a
response is charged only if it has both. A service that stops reporting and at once becomes four times faster is missed.

### Costs that rise

Wrong guess: that a margin may shrink with each measurement. That holds for independent samples, but a town's costs change together. With
256 agents and a budget of 5,000 tokens, a free first step removed the margin, and 256 calls of 1,000 tokens started at once. The pause
also came with the fifth response, so it said "5000 of 5000". It now waits for the calls in flight.

No rule that sees only past costs can both bound such a jump and never slow a run, since the two histories are equal until the jump.

| Price of a call in flight | Objection |
| --- | --- |
| The mean or the highest cost so far | Both are 0, or small, before the jump. Rejected on paper. |
| A slow start at each new step | It adds latencies to every step, and the cheap calls of a step answer first. Rejected on paper. |
| An eighth of the budget | A budget in dollars would never allow more than 8 calls at once. Rejected on paper. |
| **10,000, or 100 times the highest cost if that has a fraction; the first 8 calls at the highest cost** | A total of small whole numbers, such as 1 credit a call, runs only 8 calls at once under a budget of 80,000. |
| **A declared maximum** | The user must know it, and each timeout is charged in full. |

The totals in `TestCheapCallsAdmitNoWindowOfExpensiveOnes`, with 256 slots and 1,024 cheap calls first:

| Budget | Cheap call | Expensive call | Before | Now |
| --- | --- | --- | --- | --- |
| 5,000 | 0 | 1,000 | 256,000 | 8,000 |
| 5,000 | 1 | 1,000 | 259,024 | 9,024 |
| 100,000 | 10 | 1,000 | 334,240 | 100,240 |
| 1,000,000 | 100 | 10,000 | 3,362,400 | 1,002,400 |
| 50 | 0 | 0.5 | 128 | 50 |
| 50 | 1/128 | 0.5 | 167 | 50 |

The first version failed the fault case `token_budget_timeouts`: with 8 calls at a time, 400 timeouts did not use up the budget within its
30 s. Exempting up to 32 calls after any failures passed narrowly, and let a burst of quick errors widen the window. Now each
consecutive timeout exempts one call from the ceiling, unless all earlier calls were free.

That gives rounds of 8, 8, 16, 32 and 64 calls, so the case needs 9 timeouts of 2 s instead of 5. A faster ramp would raise the bound on the
overshoot. With idle periods only 47 to 65 steps were ready, each failed up to 10 times, and their backoffs sometimes took the wait past 30 s.
So under a budget, a timeout no longer lengthens a step's backoff while all endpoints fail. Five waits then took 20 to 24 s. Fewer than 34
ready steps would still need 30 s.

A paid response also used to cancel the charge for the earlier ones that lacked the name. A service that reported one call in four made 400 calls under a
budget for 100, and now makes 100. The price is that a slow free step with content, and without `usage`, is charged the mean.

### A steady history

A fixed ceiling made a run at 1 credit a call, under a budget of 80,000, a hundred times slower. No rule without a unit fixes that alone.
It could not distinguish 1 token a call under 5,000, where a call of 1,000 is likely, from 3,000 under 15 million, where one of 3 million is
not. And a history of zeros has no scale at all. So the fixed ceiling stays as the prior, and the history lowers it in any unit:
with n = total / highest cost, a call is assumed to cost at most max(10, 1,000,000 / n) times the highest so far.

Free calls do not raise n, and one expensive call lowers it. A budget for under 5,600 cheap calls never gets more than 8 calls at once
from this rule, however long the night is. Rejected on paper: allowing one call in flight for every k calls so far. A long night
then admits a full window under any budget.

Latencies to spend a budget for 80,000 equal calls on 800 slots, where 100 is the minimum (`TestASteadyHistoryAdmitsManyCallsInAnyUnit`):

| Cost of a call | Fixed ceiling | Now |
| --- | --- | --- |
| 1/1024 | 554 | 158 |
| 1 | 10,000 | 217 |
| 8 | 3,782 | 191 |
| 4,096 | 109 | 109 |

The six totals in the previous table are unchanged. The price is a rise that is both late and large. After 25,000 calls of 1, the assumed
rise is 40 times, so 256 calls of 1,000 can start together under a budget of 100,000. Until then that run equals the one in credits.

The review also found that a declared maximum was not charged before the first response with the budget's name. A service that never
reported it made 200 calls under a budget for 10.

## What the property test found

`TestCountsAndBudgetsMatchWhatTheModelReceives` delays every message and save, and keeps deposed coordinators running.

- We skipped the save for a drained worker when the reservation was used up, because the count seemed exact then. But tasks that were
  lost in transit to other workers can be released only if every listed worker announces: 160 calls were counted and 157 made.
- Speculation subtracted the calls in flight from the remaining steps. A winning hedge and its original are two calls for one step, so
  it spent budget that the last step needed.

## Usage of an abandoned result

A reported result whose worker was lost went into `unsaved_usage` at once. If the worker returned and saved it, the record added
the same usage again: 14 tokens for one call of 7. The usage now waits in memory until the step is saved, and is added only if another
reported result explains the record. Until then, or for good after a failover, the call is of unknown cost and is charged the mean.
Adding at once and subtracting later would still count twice across a failover, and was not built.

## One rule for costs that are not known

Two guesses had each caused a known bug in both directions. A response without the budget's name was free if it took under 50 ms or only moved
its agent, so a fast paid call was never charged, and a slow free one paused the run. And the ceiling fell with the history unless the name
contained `token`, so the same jump of costs passed a budget for `credits` by a whole window.

No rule can tell a free step from a service that has stopped reporting. So only a response that changes nothing is free now, and every other
free step must report 0. That errs toward a pause with a clear reason, and away from spending.

No rule without the name can have both the bound for tokens and the speed for credits, since 25,000 calls of cost 1 precede both. Latencies for the budget of
80,000 equal calls on 800 slots:

| Cost of a call | With the name and the history | **1,000 times the highest cost, or 100 times a fraction** | With `max_usage_per_call` |
| --- | --- | --- | --- |
| 1/1024 | 158 | 554 | Under 110 |
| 1 or 8 | 217, 191 | 3,248 | Under 110 |
| 4,096 | 109 | 109 | Under 110 |

The first row slowed every budget in dollars, and no test of tokens needs that, so fractions kept the history and take 158. The second row is
the price, and a known issue. A ceiling of 10,000 for every whole number would take 10,000 latencies in the second row. A history with a larger scale would take about
2,000, by calculation, and would lower the ceiling of tokens in long runs. The ceiling of tokens is now below 10,000 only while no call has cost 10.

### The name returned

The second row was a regression of 15 times, and we looked for a rule without the name that avoids it. None exists. The bound for tokens allows 83 calls in flight
after 25,000 calls of cost 1, and the speed for credits needs a mean of 320 after the same history. These were rejected on paper:

| Option | Objection |
| --- | --- |
| The history lowers every ceiling | After a night of calls of 50 tokens, the ceiling is 500, below an ordinary prompt. |
| Equal costs are a flat price, and a cost below 10 is no count of tokens | Both are guesses of the unit, and worse ones than the name. |
| The history counts only if the budget covers the rest of the run | A budget that is raised in parts stays slow, and the bound for tokens is still lost. |

So the history lowers the ceiling of every total except tokens, whose scale is known. The second row takes 217 and 191 latencies again. A jump from 1 credit
to 1,000 after 25,000 calls passes the budget again, and is a known issue. The guess that a fast call is free stays deleted.

# Splitting the dispatcher

## Problem

At eff135c, package `dispatch` had 7,111 lines in 56 files, and its `Run` had 46 fields and 165 methods. Admission control, budgets and
the order of steps all read `Run` and `call` directly, so none of them could be tested or replaced alone.

## Result

| Package | Lines at da03c02 | Input |
| --- | --- | --- |
| `dispatch` | 3,503 | The coordinator's events. `Run` has 32 fields and 104 methods. |
| `admission` | 1,608 | The start and the end of each call at one endpoint |
| `order` | 1,527 | Ready steps, reports, the scoreboard and the routes |
| `budget` | 977 | Counts of calls, reports and the shards' progress |
| `routing` | 853 | Workers' slots, and the limits of admission control |

Together they are about 1,400 lines longer than the one package was: interfaces, their comments, and a new rule for budgets.

Wrong guess: that three new packages would do. Which step starts depends on which endpoint and worker are free, so `order` could not leave
while routes and worker pools stayed. They became `routing`.

## Choices

The alternatives were rejected on paper.

| Question | Chosen | Alternative |
| --- | --- | --- |
| How does `order` reach an agent's state? | The dispatcher embeds `order.Agent` and passes an accessor, so an agent still fills one cache line. | An array in each package adds a cache miss to every event of a large run. |
| How does the dispatcher ask the controller? | The endpoint stores a `Limits` value after each event. | An interface call for each question, of which there are several a start. |
| How do the parts learn the state of the run? | Counts are arguments or are set when they change. | An interface that `Run` implements would hide the same coupling. |

## Showing that no decision changed

From 145448c to 74f3c88, the digests of 1,000 simulated seeds, 200 of each kind, are equal. So is the output of `outstep plan` at 1,000 and
4,000 slots for the 12 examples with a backend model, of which the two with a cache ran 24 steps. As a control, removing the priority of
repeated steps changed 19 of 20 digests.

## Cost

Instructions under Cachegrind, with the garbage collector off, one run each. Allocations differ by at most 12 in either benchmark.

| Benchmark | Before | After the moves | With 87949b6 |
| --- | --- | --- | --- |
| The planner's `BenchmarkSimulate`, 20,000 agents | 57.70 billion | 58.35 billion (+1.1%) | 56.60 billion (-1.9%) |
| `BenchmarkReservation`, calls of 50 ms and saves of 2 ms | 29.68 billion | 30.19 billion (+1.7%) | 29.07 billion (-2.1%) |

The moves add 330 to 430 instructions to a call, largely to pass events to the controller and compute its limits. 87949b6 saves more than that
in each decision of a run without a budget. These benchmarks decide after almost every event. A busy server decides once for many calls, so
it pays the former and gains little from the latter.

# Prefetching tasks

## Problem

A slot was refilled only after its report had reached the coordinator. With a 2 ms round trip and 100 ms calls, every slot
is then idle for 2% of the time, which by itself uses up the margin of a 0.98 efficiency target.

## Change

The dispatcher sends a full worker one more task, plus one for each 16 slots. The worker starts it the moment a call ends.
Large workers with short calls [get more](peak-rate.md).
The risk is a task that waits behind an 8 s call while other slots are free, or while a crowd waits for it.

In virtual time, with a round trip of 2% of the mean latency, `festival` and `plaza` on 1,000 workers of one slot both go
from 20.33 to 19.93 s a step, against a lower bound of 19.92. On 50 workers of 20 slots they reach 19.94.

## When to prefetch

Only while the ready queue holds some multiple of the cluster's slots. Seconds per step on quarter-size towns (5,000
agents), with one-slot workers:

| Ready steps per slot required | 1 | 2 | 4 | **8** | Never prefetch |
| --- | --- | --- | --- | --- | --- |
| `festival`, 250 slots | 19.92 | 19.93 | 19.93 | 19.93 | 20.33 |
| `festival`, 500 slots | 9.98 | 9.98 | 9.98 | 10.17 | 10.18 |
| `festival`, 1,000 slots | 6.61 | 6.47 | 6.10 | 6.10 | 6.10 |
| `plaza`, 625 slots | not run | not run | 9.27 | 8.15 | not run |

The first three rows suggested 4. The last shows it losing 14% where the crowd is nearly critical, since each of the
crowd's steps can then take two slow calls in a row. 8 is the ratio of the slowest call to the mean, so the queue outlasts
any wait.

Prefetch is also off under a rate limit or a concurrency limit, and while another run is active, because these
all depend on when a call starts. It was off under a budget too, until [budgets](budgets.md) counted a task from its assignment. We rejected recalling a waiting task when a slot frees elsewhere: it may just have
started, and a run without faults must repeat no call.

## Distant workers

With a round trip of 150 ms and calls of a second, a worker of 64 slots was 86.7% busy as soon as a second run started. Several runs now prefetch if the
mean round trip is at least 50 ms and 2% of a run's latency, and only while each has eight ready steps for each slot of its equal share. No slot becomes free
for a run that takes no waiting task, so one short queue ends it for all. From 4%, a worker holds a task for every second slot. In virtual time,
that worker is then 100.0% busy with one run or three (`TestDistantWorker…`).

On real processes, behind a proxy that delays only the workers, 4 x 64 slots were 99.9% busy with three runs of 2,000 agents, but 85.5% with three of 300 or twenty of 50.
A task on a large worker waits for about half a latency whatever the tail, so workers of 16 or more slots now prefetch while the sum of the queues exceeds the slots. The tasks of
a run that is too small for its share [overtake the others](groups.md). Both cases were then 99.9% busy, in one window of 40 s each. Smaller workers still need the long queues.

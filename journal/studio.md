# A studio: commands, admission and overload with 1,000 runs

`sweep studio` runs 1,000 uneven runs in 50 groups, with 10,000 stored runs, on three 8-core servers and 4,002 workers of 13 slots. All cluster figures are single runs on
virtual machines with up to 22% steal. [Rounds](rounds.md) has the cost of a step.

## Admission control limited an endpoint without a limit

**Wrong guess:** the coordinator's backlog looks like a queue at the model. It does, but in virtual time that took a delay of 6 s, and the rate returned within 5 s. The limit of 900 to 2,500 calls
that prompted the search came from caches found by chance, and 70f680c4 had already fixed it. These paths remained:

| Path | Change |
| --- | --- |
| The window timed calls at the coordinator. | It uses the worker's latency, and adds the rest to the limit. |
| A trial credited a cache with any change of a run's throughput if the latencies differed by 10%, which is noise for 200 agents. | Unless the run fills a limited endpoint, the gain is at most that in latency. |
| One call in 256 kept the limit for caches, although starting it needs one in 8. | The same evidence does both. |
| After a brief queue, an endpoint stayed saturated until its calls doubled. That ends prefetching and collected reports for all runs, which keeps the calls low. | A round without a wait and without a full window ends the saturation. A minority of limited loopback endpoints no longer ends the collection. |

The last row is inferred. At time scale 0.33, one run made 25,000 to 38,000 calls/s for 40 s and then 71,000. Meanwhile the demanded slots equaled the busy ones, which only a saturated endpoint causes. A unit
test shows the state, but the cluster's controllers were not recorded. With the first three changes, 132 random backends had exactly the same scores.
The fourth, without its minimum of 32 calls, changed one count among 264 backends: seed 3000034 fell from 85.8% to 84.7%. The minimum restores that seed.

## The overload limit undershot

The rate fell for 2 to 3 s about every 6 s, which was the period of garbage collection. The limit was a factor times the recent rate, which the limit itself had lowered. It then rose by at most 19% a second,
because a loop that collects events rarely has a delay below 20 ms. A queueing model with closed-loop calls of 1 s gave:

| Limit | 95% load, and 1.2 s in every 6 at 30% of the capacity | Twice the load, the same stalls | 90% after a failover | Twice the load, calls of 10 s: rate; longest delay |
| --- | --- | --- | --- | --- |
| None | 96% | 100% | 1.8 s | 100%; 5.6 s |
| From the mean rate | 75% | 78% | 8.4 s | 68%; 0.5 s |
| The same, rising faster below the target | 90% | 93% | 2.4 s | 90%; 1.1 s |
| From a rate that falls slowly only under the limit | 95% | 100% | 4.6 s | 96%; 2.4 s |
| **From a peak that decays in 4 s, rising fast below 50 ms** | 95% | 100% | 2.2 s | 99%; 1.1 s |

The price is a longer delay with slow calls. The model is not kept; `TestStartLimiterRestoresTheRateSoonAfterAStall` has its essence.

## Commands

| Cause | Change |
| --- | --- |
| A request waited behind all queued reports, and a pause, a submission or a load did so three to six times. | Requests and the results of single operations have their own queue. |
| A server took 16 submissions at once, each waiting for five commits: 55 a second. | 256, and 16 above 256 KiB. The shards create a run concurrently. |
| The first calls of each new run are the fastest, and cut the report interval from 0.2 s to 0.02 s. | Only runs with 256 calls count. |
| A pause takes up to a second, and a command sent 16 at once. With 64, 500 runs took 8.0 s. | 256 at once |
| `--group` and `--label` read the status of every stored run. | The server filters. |

Two runs followed these changes. The second had a slower host, and each had a failover in its window, which `status` includes.

| Calls/s before the pause | Submissions a second, of 100 offered for 15 s | 500 pauses; the other runs' rate | Groups before the pause | `status`: median, p99 |
| --- | --- | --- | --- | --- |
| 50,070 | 92.5 | 1.2 s; 149% | -10.9% to +1.1% | 52 ms, 2.2 s |
| 34,450 | 77.9 | 2.5 s; 151% | -0.8% to +0.7% | 95 ms, 0.6 s |

At the full rate the slowest group probably lacks ready steps: the smallest has 2,941 agents for about 2,000 steps that wait, run or are being saved. At the end of the second run it had none.

## What stands in the way

- **`status`.** In a quiet second of a trace, a request waited 7 ms for the entry's read barrier, 16 ms for the shards' and 16 ms for the loop. The last two now overlap. A round can take 60 ms, and a garbage
  collection lengthens all three. Snapshots of every run would cost an estimated 4% of the loop, and serving requests inside a decision would expose half-updated runs. Neither removes the barriers' tail.
- **Failover** took 5.8 and 6.7 s, with no repeated call. The election took under 1 s. The new coordinator's machine then ran out of CPU time: loads read every record between a run's lowest and highest clock, which took 10 s of CPU time,
  beside 4,000 announcements with a count for each of 1,000 runs. The last announcement came after 3.5 and 4.0 s, and the last load after 2.2 and 5.0 s. Loads need to read only each agent's latest steps, or every run needs a standby.
- **A barrier returns all waiting tasks of a worker,** also those of other runs. Pausing 500 runs, 64 at a time, halved the cluster's rate for 6 s. A barrier could name its runs.
- **One run with a rate or concurrency limit ends the collection of reports** for the whole cluster, since it needs free slots. By the earlier measurements, that halves the highest rate.
- **Under 2.5 times the load,** four minutes averaged 71,000 calls/s, with 43,000 to 85,000 in any 10 s. The 32 sessions that timed out were all on one worker machine that was 85% busy, and 385 of 21 million calls were repeated.

## 64,000 agents in 256 runs

With the [earlier method](many-active-runs.md) and windows of 8 s, 256 runs made 93,447, 93,793 and 90,670 steps/s, and one run 99,307, 115,914 and 111,442. Those are 94%, 81% and 81%. One run left the loop a quarter idle.

## A failover that never ended

A kill after 3.5 minutes, with 10,000 stored runs, left 400 calls/s for good, and ended 9,000 sessions in two minutes. The loop's queue holds 256 announcements. A session that waited for room got no heartbeat,
so its worker's lease expired after 2 s and it announced again. No waiting announcement was ever dropped, so they arrived faster than the loop could handle them. Earlier failovers had drained that wait within the 2 s.
Heartbeats now begin before the wait, and the loop skips an announcement whose worker has a later one queued.
The next such failover recovered in about 12 s.

# Staying responsive under overload

## Problem

`test/sweep` ran 32 runs of `plaza` at time scale 1 on 4,000 workers of 8 slots, with three 4-core servers on separate virtual machines.
At 668f91d the rate was 9,000 to 22,600 calls/s. Without any fault, the leader began a handover for "storage is slow" at a delay of 21 ms,
656 sessions ended, and only 26 runs had been submitted after four minutes.

The leader had 50,000 goroutines, and in an execution trace each waited 9 ms on average for a processor. A log write passes that queue four
times, which looked like a slow disk. And while all processors are busy, Go polls the network every 10 ms for at most 128 sockets, so a
follower's acknowledgment waits behind thousands of workers. Raft applied about 9 batches a second.

## Decisions

| Question | Choice | Not built, and why |
| --- | --- | --- |
| What is measured? | The read delay: the time that a byte takes through a pipe and the runtime's poller | CPU use is also high at a healthy peak rate. The runtime's scheduler latency omits the sockets that it has not polled. |
| How does Raft go first? | While the probe is pending, a past deadline makes each peer socket repeat its read every 5 ms | Blocking reads would cost thread handoffs without overload too. |
| Who is blamed? | Inactivity timeouts wait a further read delay, and a leader subtracts four from its storage delay | Longer timeouts would delay the detection of real failures. |
| Where does work wait? | In the ready queues: calls start at the rate that keeps the delay at 100 ms | A lower limit on concurrency stops all starts for a share of the call latency, which may be minutes. |

## Results

These are single runs at time scale 0.33, which offers about 97,000 calls/s, with relays. The hosts were oversubscribed: the leader lost
up to 26% of its CPU time to steal, and worker machines up to 60%. So the rates show no capacity, and the gain of each mechanism alone is unknown.

| Delay that is measured | Steps/s over 60 s | Runs' rates | 32 submissions, and the slowest | Slowest `status` | Ended sessions |
| --- | --- | --- | --- | --- | --- |
| The poller's | 12,910 | -4.2% to +4.9% | 31 s, 2.9 s | 0.44 s | Over 180 in 9 minutes, with 158 repeated calls |
| Also the coordinator's queue | 19,668 | -0.8% to +0.9% | 26 s, 1.6 s | 0.19 s | 2, in the first 20 s |

Neither run had an election. The second omitted one worker machine with 57% steal, which may explain its fewer ended sessions. Its rate
varied between 9,000 and 24,600 calls/s in the first 150 s. In 4.5 minutes it made 4,520,000 calls and repeated none, although the
coordinator counted 473 as lost. Every record equaled that of lockstep.

## A wrong guess

The first version (5587f0e) measured only the poller. With relays, the leader's read delay stayed mostly below 32 ms, and no limit applied. Yet
only a sixth of the slots had an open call, and pausing a run took about 12 s. The coordinator's loop was 99% busy, so the backlog was presumably
in the relays' streams, behind its queue of 256 events. That queue now holds the whole backlog, and the wait in it counts as delay.

## Ten minutes, with collected reports

The setup is the same, with each stub on its workers' machine. Steal was 1% to 4% on the servers, whose tunnels took about one core each.

| Code | Calls/s | Runs' rates | Slowest `status`, `submit` | Elections | Checked |
| --- | --- | --- | --- | --- | --- |
| a2887ff9 | 30,700 for 3 minutes, then 18,500 for 5, with 14,000 at first | Not printed | Not printed | 0 | No: it was stopped |
| With the change of f9e999de | 28,045 over 10 minutes | -0.5% to +0.8% | 0.91 s, 1.99 s | 0 | All 22,420,000 records; none of 21,340,000 calls repeated |

The second run's minutes had 37,800, 33,700, 31,200, 33,800, 26,200, 39,200, 26,000, 22,300, 24,000 and 13,800 calls/s. So its mean is 72% of
its best minute, where 90% was the aim. The scheduling goroutine was 95% busy, but in one profile of a slow minute it had a processor for only 42%
of the time. Compactions took 21% of the leader's CPU time there, and garbage collection 16%. The bytes sent for a call varied sixfold,
presumably with the share of the crowd's calls.

Two effects amplify such a slowdown:

- **Workers leave a slow server.** One machine's 1,000 workers ended 4,256 sessions in the ten minutes with "the server does not answer", and
  3,514 more in the next two. No call was lost, but each new session costs the busy servers an announcement and rechecks.
- **The limit undershoots.** It fell as low as 1,272 calls/s. Below 10,000 calls/s workers also stopped collecting reports, which [they no longer do](collected-reports.md#result).

### A cache that was not there

In the first run, all runs took a [trial](gpu-order.md) with a block of 8 steps, and then at least half of them kept deep blocks for a cache that the stub
does not have. A trial compared only throughput, which overload or a new run also lowers. The blocks put the crowd's large
inputs first and ended the collection of reports. A trial now finds no gain if the model's latency is unchanged and no endpoint's limit applied.
That rejected none of the 10 gains that trials found in the long tests of the planner and of admission. Why the trials start at all is open. The suspect is
that admission times calls at the coordinator, whose own delay then looks like a queue at the endpoint.

The first guess was that the rate limit had oscillated, but its metric showed no limit in those minutes.

## Failovers at time scale 1

Each run had a fault every 40 s, and the server returned after 12 s. Rates are those at the stubs, in samples of 250 ms. Times count from the fault,
except that of the announcements, which counts from the coordinator's start.

| Code | Fault | Calls/s in the 15 s before | All workers announced | First calls | First sample at 90% |
| --- | --- | --- | --- | --- | --- |
| a2887ff9 | Killed | 12,600 | 1.3 s | 3.0 s | 3.3 s |
| | Frozen | 15,500 | 1.1 s | 2.6 s | 3.1 s |
| | Killed | 16,500 | 2.0 s | 4.0 s | 4.0 s |
| | Frozen | 27,600 | 1.2 s | 2.8 s | 4.3 s |
| With the change of f9e999de | Killed | 31,600 | 2.4 s | 4.5 s | 23.8 s |
| | Frozen | 31,800 | 0.8 s | 2.4 s | 10.7 s, and it did not last |

The runs repeated none of 7,500,000 and 5,000,000 calls, and every record equaled that of lockstep. The aims were 1 s and 2 s. An election takes about a
second at this load, and the first calls followed the last of 4,000 announcements. Meeting the aims probably needs sessions that outlive their coordinator.

Only the second run was at the peak, where all three servers are needed. One relay then carried up to 3,650 sessions, and the new coordinator's loop was
nearly always busy. After the kill, the rate limit fell to 1,200 calls/s, and was lowest after the server had returned.

The first run held 32,000 calls/s for 10 s, and then had stalls of up to a second without any fault. Their cause was not found. An earlier run,
before collected reports, took 2.3 to 3.7 s in four failovers and repeated none of 4,000,000 calls. Whether collected reports slow the recovery was not isolated.

Two changes were written and dropped unmeasured: at most 65% of the sessions on a single relay, and no bound of 256 on queued announcements.

## Ten thousand workers

`festival` ran its first 200 steps at time scale 1 on 10,002 one-slot workers and three 8-core servers, at a2887ff9. It took 1,074.9 s, and `plan` said 1,073.0.
Those steps precede the full plaza, and use 37% of the slots. Each server used about two cores at only 3,700 calls/s, presumably for the workers'
22,000 heartbeats a second. Steal was at most 4.5%.

## Limits

- The coordinator or the median server sets the rate, whichever is slower; the runs above still used the slowest server. A coordinator whose
  CPU another program uses therefore slows every run, down to 500 calls/s.
- Nothing is limited with fewer than 128 workers.
- Workers do not measure their own read delay, and HTTP connections have no priority.
- Pausing all 32 runs at their full rate once timed out 305 worker sessions. The cause was not found.
- The gain of keeping collected reports under a rate limit (59466d0) was not measured.

## The main job and a million agents

Both builds alternated on one 32-core machine, with every record checked. The first column is `festival --workers 1000 --slots 1 --time-scale 0.1 --steps 40`,
and the second `scale/million.yaml --steps 5 --workers 8 --slots 1536 --shards 3`.

| Build | `festival`, s | A million agents, steps/s | Their server CPU time, µs a step |
| --- | --- | --- | --- |
| eff135c | no result, 81.05, 80.92 | no result, 111,600, 99,900 | 59.2, 64.1 |
| 9a581e4 | 106.65, 81.12, 81.13 | 103,200, 107,100, 97,500 | 64.2, 62.5, 68.4 |

During the first pair, the host withheld the CPUs for 4,600 and 2,200 s in all, and eff135c exceeded the 260 s allowed for both commands.
In the other two pairs, the main job is 0.1% and 0.3% slower. A million agents are 4% and 2% slower, which is less than the runs of one build differ.

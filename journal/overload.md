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

## Limits

- The coordinator or the median server sets the rate, whichever is slower; the runs above still used the slowest server. A coordinator whose
  CPU another program uses therefore slows every run, down to 500 calls/s.
- Nothing is limited with fewer than 128 workers.
- Workers do not measure their own read delay, and HTTP connections have no priority.

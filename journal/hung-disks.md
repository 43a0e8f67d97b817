# Treating a hung disk as a failed server

## Problem

Heartbeats, statuses and reports need no disk, so a server whose disk hung looked healthy. Its only remedy was the handover of a slow
leader. That waits for the end of a configuration change, which a hung leader cannot apply, and for a successor that has not been slow for a
minute. So `fsfreeze` during a move stalled the shard until the disk returned, and the third of three leaders that were frozen in turn stalled
it for 54 s. The planner counted the server as up, so nothing was healed, and `cluster decommission` waited for it to delete its files.

## Options

| Question | Choice | Not built, and why |
| --- | --- | --- |
| What is timed? | Every file operation, through one wrapper of the file system, and a probe that overwrites and syncs one small file four times a second | Without the probe, an idle server is missed. Pebble's `WithDiskHealthChecks` checks every 2 s, and only writes. |
| And large operations? | A read, write or sync gets another second for each 8 MiB that it covers, and a directory is removed file by file | The same timeout for all. The sync of a received table can take seconds on a healthy disk. |
| When does a disk hang? | An operation is pending for 1 s, and for over four times the latency of most peers | A fixed timeout alone. When all disks are slow, each leader in turn would resign. |
| What does the replica do? | It stops Raft and refuses reads, if the other voters with healthy disks are a quorum | A handover needs a suitable successor, so each state needs its own rule. Stopping needs no write and no peer. |
| | | An exit needs a supervisor, and a thread that waits for a frozen file system prevents it. A brief hang of shared storage would stop the whole cluster. |
| What about the log on standard error? | Each line is awaited for 100 ms. After a timeout, up to 8,192 lines are queued, and the rest dropped | A queue that is never awaited, as in e5af545, loses the last lines before a panic or an exit. |

The handover of a slow leader remains, for delays from 15 ms to 1 s. It had the same two gaps. It now needs only the successor to have
applied a configuration change. From a delay of 100 ms, it also accepts a successor that was slow in the last minute. Each replica does that at
most once a minute, because leadership would otherwise rotate without end if leading is what makes a disk slow.

## Results

These are single runs on a 32-core machine with a load average of 100 to 190. No call was repeated in the harness.

| Case | Longest pause in saving |
| --- | --- |
| Real `fsfreeze` of the coordinator's ext4 file system, which also had its log | 1.11 s |
| Four leaders of one shard in turn | 1.10 s |
| Six hangs of random servers, with three and with five replicas | 0.99 s and 0.90 s |
| Source, target or another voter, at each phase of a move | 0.35 to 1.12 s |

With the real freeze, `cluster decommission` of the frozen server returned after 1.4 s.

### On separate machines

Each server had a virtual machine with 2 cores, and `fsfreeze` stopped its ext4 file system. `test/faults/cmd/observe` ran 150 agents with calls of
100 ms, about 300 steps a second, and checked every record and read. The builds were 15213cd and e1ae3e0. No call was repeated.

| Frozen disk, with one shard | Freezes | Pause in saving, median / worst |
| --- | --- | --- |
| The leader's: at random moments, within 0.8 s of `cluster add` or `decommission`, or in turn | 42 | 1.07 / 1.11 s |
| Three successive leaders of 3 replicas for 2.5 s, 2.7 s apart, and the next for 10 s. Two servers alternated. | 12 | 0.69 / 1.07 s |
| The same with 5 replicas, 2.2 s apart, so that the freezes overlap and the three leaders differ | 12 | 1.11 / 1.20 s |
| A follower's | 10 | Below the reporting threshold of 0.5 s |

With three shards, 26 freezes paused the total of saved steps for at most 1.06 s, and the lowest clock for at most 1.64 s.

Three leaders stayed frozen for 80 s. Their replicas were rebuilt after the healing delay, and `cluster decommission` then took 0.3 s. With 60 agents, a
decommission took 2.1 s when its source froze, and 62.6 s when a target did, since a failed target is replaced only after the healing delay.
During that minute, one shard could survive no further failure, and the status said so.

## Wrong guesses

- **Counting ticks would keep a busy CPU from looking like a hung disk.** A goroutine that a timer wakes runs next, but one that returns
  from a system call waits in the global queue. With 20 busy goroutines on one core, a tick-counting clock still advanced 1.0 to 1.2 s in about
  1.3 s. Each tick now yields, and so waits in the same queue.
- **Log writes and the probe would reveal every hang** (f473b9f). A hang of only reads, or of only the store's files, left the server in its roles.
- **Probes show how slow a peer is.** Under load only large writes are slow, and a peer between two of them reported no latency at all. Every slow
  operation is now remembered for four probes.
- **One flag would do.** A disk must stay marked until it is fast again, or one with syncs of 1.5 s alternates between the states. But when all
  voters' disks return together, the followers can lose the mark before the leader does. So only a write that is overdue now begins a suspension.
- **The next leader always commits within 2 s.** In the simulation, the previous leader had just returned and needed a checkpoint before the
  quorum was complete. That took 2.06 s.

## Limits

- A disk whose every operation ends within 1 s is slow, not hung. If it follows the leadership through four or five handovers, the
  last leader stays for up to a minute.
- One operation that never ends suspends all replicas of the server, even if the other files work.
- A server whose disk hangs before it has opened its directory accepts no connection, and is shown as down.
- If half of a server's peers are as slow, it is shown as hung and not ready, but keeps its replicas.

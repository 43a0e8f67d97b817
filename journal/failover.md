# Failover of large runs

## Problem

A new coordinator read every record between the lowest and the highest clock, and built the scoreboard on its scheduling goroutine.
No call started for 0.6 s with the main job at skew 64, for 5.6 s with 1,000,000 agents, and for 17 s with 200,000 agents at skew 64.
A submission took the same path, and stopped every other run for 1.7 s.

## Options

| Option | Result |
| --- | --- |
| Read and build in parallel | Built, and used for small runs and whenever a standby is missing. It stays proportional to the window: see the table below. |
| Load the lowest steps first, and start their calls | Not built. No call may start before the cut is checked, and that check needs each agent's *highest* steps. Behind a straggler, the ready steps are the highest ones too. |
| Store a checkpoint of the scoreboard | Not built. It has the size of the window, so it replaces one long read with another and adds writes. |
| **A standby on each follower of shard 0** | Chosen. A failover then costs an election, one commit and the check of the cut. |

A cold load and a standby are the same `Mirror`, started late or early. Neither runs on the scheduling goroutine.

A standby costs two more servers the memory of a scoreboard and the CPU time of its updates, but no readiness check. So the coordinator asks
for one only while a load would read 200,000 steps or more, and its streams are batched for 20 ms. One standby would be cheaper than
two, but the election goes to whichever follower has the longer log.

## Result

`go test ./test/faults -run '^$' -bench LargeFailover -benchtime 1x -timeout 0` at 4211a44 kills the coordinator of 3 shards while 4,000 slots
are busy. One 32-core AMD EPYC virtual machine with one disk ran every process. Each number is one run. Every run verified and repeated no call.
Ten other clusters of at most about 200 calls/s ran beside the two larger cases, and at most five beside the others.

| Agents, skew | Standby | First call, ms | 90% of the slots busy, ms | Resident MiB, coordinator / follower |
| --- | --- | --- | --- | --- |
| 20,000, 64 | No | 475 | 491 | 660 / 523 |
| 20,000, 64 | Yes | 223, 134 | 228, 134 | 908 / 640, 657 / 642 |
| 200,000, 64 | Yes | 242 | 252 | 1,127 / 1,160 |
| 1,000,000, 3 | Yes | 594 | 705 | 1,968 / 1,839 |

The first row is a cold load, from a build with `defaultStandbyStepCount` raised to 2,000,000,000. Larger cold loads were not measured.

With [regions](regions.md), at e81bdcc to beeb470, the [times](../docs/performance.md#recovery) are about the same, but a follower has
1,402 to 1,424 MiB with 200,000 agents, and 2,557 to 2,660 MiB with 1,000,000. One more round has no result: the host withheld 12 of
the 32 cores, and the round was stopped after 8 minutes.

## Wrong guesses

- **A standby could resume a broken stream if generation and step count agree**, as the coordinator does. It cannot. A shard is reopened
  if it has every step that *the coordinator* saw. A standby can have seen more. If a rollback loses those steps and workers compute them
  again, count and generation match and the records differ. A digest of all summaries would detect that, at a cost for every record on every
  replica. Discarding the standby costs nothing, provided that the coordinator's crash does not break its streams. So they come from the local
  replica, or from a server that does not coordinate.
- **The load was the only read of the window.** Every change of a shard's leader read it again, and so would the switch from a standby's
  streams to the leaders'. A Follow request now lists the clocks that its sender has.
- **The pause at a submission was all in the scheduler.** Eight staging entries of 1 MiB were in flight for each shard, tens of thousands of
  small records, and other runs' commits waited behind them. An entry now has at most 512 agents.
- **The skew limit would bound a standby's memory.** It waits only for the coordinator's feeds. A stalled replica keeps its stream alive with
  heartbeats while the other shards advance. A standby is now discarded once its range of clocks exceeds 128 by 4,000,000 agent steps.

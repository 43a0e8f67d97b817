# The fault checkers accepted histories that break promises

**Found by** a model reviewer of the tests. None of the stricter checks below found a violation in about 200 cases.

## Removed

The tests in `test/faults/history` plant a history for each rule of the checker.

| Exemption | Now |
| --- | --- |
| A status request without a status was dropped. | Any response but a valid 200 or a 503 is a violation. |
| Any read could hang or get 503. | After the recovery, each server must serve a record and a snapshot. |
| A record that was served beyond the export was compared with nothing. | It is read again at the end, and must be equal. |
| A rollback deleted all earlier statuses, and the reads of lost steps. | Those before the first rollback are checked against each other. |
| Speculation allowed any number of repeated calls. | A call with the same `Idempotency-Key` counts toward the usual limit, which is 0 unless a worker is lost. |
| Overlapping faults, crashes of all processes and rewinds allowed any number. | Each such fault allows one for each agent. |
| A token budget could be passed by a call for each slot. | By 8 calls, or by the number of timeouts up to the slots. |
| No progress was required while all disks were slow before a move. | A later response must be saved. |
| No progress was required during random faults. | Those ignore the majority. `random_minority_faults` keeps it, and requires progress before the repair. |

## Kept

- **A 503 during a fault.** Promise 3 permits any refusal.
- **Stalls of up to 20 s.** Promise 5 names no time. The membership cases kill, freeze and cut off leaders under a bound of 2 s, so they
  would show a slower failover. They would miss one that is slow only after another kind of fault.
- **One repeated call for each agent, not for each slot.** A worker whose records cannot reach a shard still reports its calls and takes new ones.
- **Any input with prediction.** A mispredicted call cannot become a record unnoticed, and the number of such calls has a budget.
- **Unlimited repeats while the model hangs under a budget.** Each is a timeout, and the budget bounds them.
- **The outage around a budget's fault.** The model holds calls or the run is paused for most of it. The run must spend the budget within 30 s.
- **Equal costs.** `TestUnevenCostsStayWithinTheDocumentedBound` has uneven and missing usage, speculation, resubmissions, failovers and lost workers
  on the real dispatcher. 2,000 cases passed, and each of three planted bugs in the ledger failed within 15.

## Weakened tests

- **CPU quota.** The quota of 8% was the median of an earlier throttle of 5% to 11.5%. At 5%, 8 of 8 cases passed, so one throttled relay now
  gets that. With all servers at 3%, both cases served no status for 30 s, without an election, while sessions kept ending. Heartbeats, readers
  and reconnections presumably take more than that share, which may also explain the one earlier stall. A host that steals CPU time could turn 5%
  into 3%, so all servers get 5% only in the exhaustive check.
- **Priority reads.** The test of the poller's order depended on contention. `TestPrioritySocketIsReadWithoutAReportOfThePoller` uses a real socket
  that the real poller never reports. No unit test covers the wait in the run queue.
- **Pauses with remote effects.** Five unnamed cases had paused for 2 to 5 s at a load average of 90. Eight cases with hung disks, lost servers and
  failovers, five clusters at a time on four cores, paused for at most 1.3 s. Their data was in memory, so a slow disk is not ruled out. The cause is unknown.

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
- **Stalls of up to 20 s.** Promise 5 names no time. The membership cases kill, freeze and cut off leaders under a bound of 2 s, and the
  general faults of a leader or a follower may pause saving for 5 s.
- **One repeated call for each agent, not for each slot.** A worker whose records cannot reach a shard still reports its calls and takes new ones.
- **Any input with prediction.** A mispredicted call cannot become a record unnoticed, and the number of such calls has a budget.
- **Unlimited repeats while the model hangs under a budget.** Each is a timeout, and the budget bounds them.
- **The outage around a budget's fault.** The model holds calls or the run is paused for most of it. The run must spend the budget within 30 s.
- **Equal costs.** `TestUnevenCostsStayWithinTheDocumentedBound` has uneven and missing usage, speculation, resubmissions, failovers and lost workers
  on the real dispatcher. 2,000 cases passed, and each of three planted bugs in the ledger failed within 15.

## Faults that were never drawn

The [simulation](../oracle-exemptions.md) draws all four kinds. These cases do so on real processes, and each failed on the programs of the previous release.

| Kind | Case |
| --- | --- |
| Damaged ends of logs and restored files, while the only other holder is down | `random_damage_without_holder` |
| Stale maps | `random_stale_maps` |
| A replica that lags during a submission | `remote_random_lags_during_forks` |

`random_restored_files` overlaps restores with all other faults, and passed on that release: such rounds rarely leave a step on only one server.
The first version of the last case passed too, because its only read waited until the replica had caught up.

No reader names its cluster any more. One exemption stands for an open bug, and has a test without it:

- **A silent rollback in the simulation heals the network and bans faults for 5 s.** `TestSeedsWithUnprotectedRollbacks` does neither. Of 2,000 seeds, 18 failed.
  All were among the 756 in which a reverted replica acted after its wait for an unheard peer had timed out, which is the [known bug](reverted-disk-voted.md).

## Weakened tests

| Test | Now |
| --- | --- |
| The CPU quota of 8% was the median of a throttle of 5% to 11.5%. | One relay gets 5%, and all servers do in the exhaustive check. That [fails on a busy host](unexplained-repeats-and-stalls.md#starved-servers), so the change did hide a stall. It is a known issue. |
| `TestPrioritySocketIsReadBeforeTheBacklog` was deleted. | Restored with both bounds. It repeats its setup if a preemption of the sender keeps the backlog from forming. It passed 100 of 100 runs on a contended core, and failed 10 of 10 without the priority. |
| Five cases with remote effects paused for 2 to 5 s at a load average of 90, and were rerun with fewer beside them. | All 250 ran six at a time on 8 cores and a real disk, at a load average of 160 to 270. None exceeded its bound on pauses in saving. One was the stall above, and one found a [race in the harness](timing-assumptions-in-tests.md). |
| The cases `newer_disks_return*` had gained two outages. | Removed. The stall is 16 to 17 s of 20, of which the case sleeps for 15. |
| `TestWaitingReadsDoNotEachHoldTheRunsSettings` had gained reads. | Its allowance for each fell from 0.6 to 0.4 MiB. Six runs took at most 0.27. |
| All packages had moved to a file system in memory. | Those that store data run on the disk too. |

## Regression tests that had never failed

We disabled the refusals of a backup with lost messages over HTTP, of mixed histories after a restart, of a row of totals, of mixed encodings, of an edit without an id,
of excess memories, of two kinds of YAML comment and of an unproven fork. Each test then failed. No test noticed when `submit` ignored the check of memories, so
`TestForkRefusesAnEditWithMoreMemoriesThanItKeeps` is new.

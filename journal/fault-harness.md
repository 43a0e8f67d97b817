# Checking the promises from the outside

## Problem

`outstep verify` and a comparison with lockstep see only the final history. A cluster that loses saved steps and computes them again
passes both, because the new history is consistent. The planted missing fsync showed this: `verify` exited 0 on a run in which 727
model inputs had held states that no longer existed.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| What is evidence of a saved step? | Every model input, since it may hold only saved states, and every read. Inputs cover all records at no cost; in one case, readers sampled 987 of 4,800. | Reads alone |
| How is lockstep checked for a model that never repeats itself? | By induction: each record must be a recorded response to the input that the exported previous step implies. | A reference run, which needs determinism |
| How are reads checked? | Records are written once, so linearizability reduces to "never refused after it was reported": one sort. | A general linearizability search |
| How long is a run? | It has 1,000,000 steps. After the faults, the harness waits until every step called so far is saved and cancels it. | A fixed length, which may end before the fault on a fast machine |
| Partitions | One TCP proxy per dialer and target, blockable in each direction | Network namespaces, which need privileges |
| Which worker made a call? | Each worker has its own `HTTP_PROXY`, which is the model. That also cuts one worker off from it. | Looking up sockets in `/proc` |
| Power loss | A `vfs.FS` with an undo log of unsynced writes, on real files | SIGKILL, which keeps the page cache |
| Wall-clock jumps | An overlay of `time.Now` in the standard library | Setting the machine's clock; `LD_PRELOAD`, which Go ignores |

The rejected options were not built. The town is a grid with radius 5 and speed 2, so that distances often equal the reach exactly. A
reach that is too short by one unit gave 144 wrong records in 12,800.

## Bugs found in the product

No bug lost or changed data. Two stopped the run, and so broke promise 5.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Wall-clock jumps ended healthy sessions and repeated 10 calls. | grpc-go's keepalive compares `UnixNano` values, so after a backward jump no read counts as activity. | 40373cc |
| A server panicked soon after a failover. | A status request listed blocking steps before the run's scoreboard existed. | 7a9dfaf |
| After a failover the run stood still, with a leader, live sessions and nothing in the log. | That panic, unwinding into a deferred wait for goroutines that nothing had canceled. | c1230de |
| At skew 64 the coordinator spun for many seconds and panicked, in 2 of 770 cases. | The ready queue has 64 buckets and a lazy lowest step. Entries of step s + 64 were discarded as stale entries of step s. | 23424d4 |
| A damaged `FORMAT` file was reported as another version, without advice. | | 15b1598 |

The second and third need a status request in the few milliseconds after an election, so they appear only because the readers never stop.

## What the first harness missed

All 2,310 cases passed at dc6474d, yet that version could save wrong records and exceed budgets. The harness never lost a saved step on
purpose, never read `usage`, and had no layout in which shards overlap only partly. These are the new cases against de8214a:

| Case | Result |
| --- | --- |
| `restored_cluster`, with a cache by key | 422 wrong records in 3,680, and 740 calls that reused a key with another body |
| `rolled_back_neighbors` | 39 wrong records in 3,360 |
| `restored_all_but_first_server` | 292 wrong records in 4,640 |
| `mixed_histories` | A history that no server can export |
| `rolled_back_cluster`, `rolled_back_shards`, `two_empty_disks` on five or six servers, `partition_coordinator_from_shards`, `chown_with_one_server_down` | No progress and no pause |
| `call_budget_kill_everything`, `call_budget_power_losses`, `call_budget_bad_gateway` | 80, 329 and 134 calls over the budget |
| `token_budget_timeouts` | No pause within 30 s |
| `reset_worker_with_free_slots` | 26 repeated calls |

| Question | Choice | Wrong guess or rejected option |
| --- | --- | --- |
| How is a history with a rollback checked? | The case declares a time and a step. Only events before that time and above that step are exempt, and their keys still count. | A new recording after the rollback would miss a reused key. Not built. |
| What does the caching service keep? | Three responses in four | A complete cache replays the abandoned history exactly, so no key would meet a second body. |
| Which stale call gives a wrong record? | One for its agent's next step, whose neighbor lost a step | The first case held calls of agents that lost steps themselves. They stalled the old version before it saved anything wrong. Both cases remain. |
| When must the call count be exact? | In a pause before the final `cancel` | After `cancel`, an aborted request may be counted that the model never read in full. |
| When is a paused run quiescent? | Once every call that arrived before the status request has ended | Waiting once for no running call failed rarely, with 116,599 of 116,606 tokens. It looked like lost usage, but the pause had lasted 1 s and not the 10 s of a refused sample. A request sent before the pause had arrived after that wait, and was answered after the sample. |
| What does a call cost? | Always 7 tokens, so every bound is a product of two counts | The price is that no case tests an estimate of the mean against uneven costs. |
| How does a second answer reach the store? | From a hedge | A paused worker's late answer is now dropped before it is sent, so the planted overwrite went unnoticed with that fault. |

## Bounds that had become looser

| Commit | Change | Finding | Now |
| --- | --- | --- | --- |
| 7da58fa | `copied_cluster` allowed one duplicate per slot instead of none, and first waited until every response was saved. | Looser twice: the wait also removed unacknowledged records from the case. de8214a repeats 59 to 81 calls without it. | Both reverted |
| c107c76 | While the model withholds the straggler, `max_step` had to advance every 20 s. | Before, all 64 steps had to fit into 20 s. Afterwards each could take that long, and one fast agent satisfied the check. | Reverted for tests |
| 7d4e438 | The final timeout of 2 minutes began after the run had caught up. | Catching up could take 20 s for each of 64 steps. | Reverted for tests |

Benchmarks and `observe` keep the last two changes, because both periods grow with the agent count. The commits' other changes affect
only what benchmarks measure, and one planted bug. The warm-up has little slack on a saturated machine: it took up to 14 s at a load
average of 160 on 32 cores. With `-race`, the default cases' models and proxies need 9 cores by themselves. On a loaded machine the warm-up
then took 8 s in one run, and 43 s in another, which failed; every other case of that run was four to five times slower too.

`reset_connections` had no limit on duplicates and now allows none; de8214a repeats 138 to 233 calls.

5c403e3 cut the budget of `token_budget_timeouts` from 400 calls to 16, because admission control gives an endpoint that only hangs two
calls at a time. That was looser: the check allows one further call for each of 80 slots, so it accepted 6 times the budget instead of
1.2 times. The case has its 400 calls and 30 s again, on 40 URLs, which keep every slot busy. `max_concurrent_calls` would not, since it
sets only the initial window. The short case remains as `token_budget_first_timeouts`. With a planted bug that charges a timeout
half its cost, the short case passes, and the restored one fails with 800 calls.

## Changing servers

| Question | Choice | Wrong guess or rejected option |
| --- | --- | --- |
| How does a fault hit the middle of a move, which takes milliseconds? | Every fsync takes 300 ms until the move has reached the chosen phase. The case fails if the shard is no longer moving. | Delays of increasing length, which cannot show that they hit anything. Not built. |
| How does a move need a checkpoint? | A build that truncates its log after 2 MiB and copies 2 MiB/s | The product's limits need 192 MiB of entries for each server. |
| Where does a first release's cluster come from? | Its commit, built from the Git history, runs the first part of the observed run. | Archived directories count as copies, so they never test an upgrade in place. |
| How do the earlier cases keep their meaning? | `--replicas 3`, and a final check that no replica has moved | |

Findings, on a machine with a load average of 60 to 130 on 32 cores:

| Symptom | Cause |
| --- | --- |
| With two of five servers killed, saving paused for 2.2 s and 2.0 s, in 2 of 85 cases. | All three survivors must agree, and they granted each other's pre-votes. Two and three elections in a row failed. A replica now yields to a rival. |
| Three retired servers, restarted on empty disks, stopped the run. | They created a new cluster at the only addresses that the workers were given, and the workers followed it. A removed server's address now leads to no other cluster. Readers get 404 from the new cluster, so this is a unit test and no case. |
| `observe` saw saving stop for good after 80 s, on a version with a leak in the leaders' proposal budget. | Of the cases, only one with 2,000 agents stalled. The others save too little. |

Two expectations were wrong:

- A removed server cannot learn of its removal if every peer that it knows has left too. It must then only stay out of the way.
- After a recovery to two servers, a shard keeps a vacant third member, so it does not settle until a server is added.

One of 12 runs of the random overlapping faults needed 2.9 s. We took the 2 s limit for a third wrong expectation and raised it, which
hid [a fault](crashed-workers.md). The limit is 2 s again.

In two complete runs after the first fix, one in memory and one on a disk, the longest pause was 1.50 s.

## Mistakes in the harness

- The straggler was released when step s + 63 was called, which let the saved skew stay at 63. It now waits until that step is saved.
- 31 of 770 cases failed to reopen a proxy's port. The likely cause is a child between fork and exec that still shared the closed
  listener; with `shutdown` before `close`, it has not recurred.
- The first planted reach bug changed an expression that only ranks blockers, and had no effect. The first missing fsync lost the whole
  log, so the cluster refused to start, and the harness reported a stall instead of lost steps. A restart now precedes the power loss.
- The planted overwrite can make a later record unreadable, so the export fails. That failed the run, but was attributed to promise 2
  only if a reader had sampled both versions. A history that no server of a working cluster can export is now a violation itself.
- A slow disk seemed to cost a third of the rate. The healthy baseline had been taken while sparse agents were still running ahead
  to the skew limit (5,676 steps/s, against 3,952 in the steady state).
- Progress of `min_step` was taken to mean that a silent worker's steps had been requeued. With a straggler those steps are 64 ahead
  and block nobody, so the worker was resumed before its timeout and nothing was measured.

## Planted bugs that showed only by chance

Two planted bugs went uncaught in one run. Repeating all of them showed how small the margins were. The table has violations of the
expected property in each run, on a loaded machine.

| Planted bug | Before, 6 runs | Now, 15 runs | What forces it |
| --- | --- | --- | --- |
| No wake under `max_neighbors` | 0 to 13 | 500 | 50 sleepers are each displaced 10 times. |
| Overwritten record | 8 to 31 | 61 to 63 | Proxies hold back 20 records, and their worker is paused before it can cancel them. |
| Vote from an empty disk | 14 to 31 | 30 to 792 | New calls are held, so a wrong leader cannot recompute the lost steps between two statuses. |
| Unsaved input | 17 to 28 | 60 | Three servers are asked for the inputs of 20 held calls. |
| Early snapshot | 18 to 36 | 10 to 52 | Three servers are asked for the snapshots of held calls. Sampling readers add the rest. |
| Unsaved cached `private` | 53 to 229 | 20 | The worker whose 20 results lost is the only one left. |
| Reach too short | 75 to 162 | 122 to 201 | Walkers are held at exactly the reach. |

The other history bugs had at least 58 violations in every run, and the missing reservation always exceeded its budget by the 80 held
calls. The early removal of servers failed five of six runs, because `cluster decommission` timed out before the stall was checked.

- The first script for `max_neighbors` gave no violation. The bug only lets the search skip nodes of the index without a change, and the
  bystander shared a leaf with the walker. It now stands across a quadrant's edge.
- Holding a call of every agent stalled `mixed_histories` and `rolled_back_neighbors` in 4 of about 40 runs, at load averages above 200: the
  held calls filled the window of admission control. Setting `max_concurrent_calls` fixed only the initial window, which slow calls then
  shrank to as few as 18. Those two cases now use a build without the window.
- That left those rollbacks untested on the product, so each has a variant in which a pause step aligns the clocks. With the window fixed at
  18, `mixed_histories` stalls and both variants pass. They catch the two planted bugs with 71 and 594 wrong records. Pausing one step
  earlier and resuming still stalled: calls of the following step started while steps of the lowest one were left, and filled the window.

## Messages and totals

An inbox depends on which earlier steps were idle, and that depends on the responses that the records match. The checker therefore completes
each input while it walks one agent's steps, and assigns every exported message to exactly one inbox.

The first run of the 12 cases found one bug. In 7 of them, a status showed a skew of `lookahead + 1`, because the second read that corrects for
shards answering at different times began only above `max_skew`. No record, inbox or total was wrong.

We also ran the other 232 fault cases once with a lookahead, six at a time on 8 cores. 189 passed, and none had a wrong record or delivery.

| Failures | Cause |
| --- | --- |
| 36 delivered no message, and 1 saved too little for its fault | A lookahead of 64 exceeded the run. The rotation now ends at 16. |
| 1 had too few cache hits | A short lookahead limits temporal blocks. That case keeps 64. |
| 5 paused saving for 2 to over 5 s, on a machine with a load average of 90 | Probably that load: two at a time, the longest pause of those cases was 1.8 s against a limit of 3 s, and 0.5 s against 2 s. |

After those changes and four at a time, all 232 passed.

Five of six planted bugs went unnoticed at first:

| Planted bug | Why | Now |
| --- | --- | --- |
| Old messages are missing after a failover; a rewind keeps the index | The cases ran another server binary. | The right one is patched. |
| Neighbors end a wait for a message | The patched line has no effect at a lookahead of 1. | Another line is patched. |
| A rewind saves no `closed_step` | The step was closed anyway until the workers were restarted too, presumably by the calls that they announce. | The case restarts them. |
| A salvage omits the index | A table's local copy repaired it. Damaging every table rebuilt the whole replica, and damaging the large ones missed the index in 2 of 6 runs. | Exactly the index's tables and their copies are damaged, and the next scrub must not find that replicas differ. That exposed [a real loss](corruption-repair.md). |

## Two failures that had occurred once

**`partition_target_during_moves`** passed 136 times in a row, so we aimed at its rarest order of events: the partition hits the successor of a
handover, 0 to 512 ms after that began. 4 of 32 runs of three such rounds then paused saving for 1.88 to 2.05 s. A voter leaves time for an
election in proportion to its recent write delays, which the case had raised, and waited for all of it although the candidate was gone. It now gives
up on a candidate after the same second of silence as on a leader. The longest pause of 80 runs was then 1.37 s. The original failure left no log,
so this is a cause that fits it, and not a proof.

**`idle_restored_cluster`** passed 193 times on a saturated machine, and 66 times with the cache trial that we suspected. With that trial on a
faster machine it failed 5 of 136 times. The two runs that we traced had made 179 and 235 calls after the backup, and repeated none. The whole period
had been about as short as the 250 ms for which a shard delays its acknowledgments, so the workers still had every record and saved it again. That
is correct, but tests no key. The case now waits for the acknowledgments before it restores the disks.

## Late small records

891022f gave `late_results` outputs of 65 KiB, because small records had moved into the session and were discarded with it. That kept the planted
overwrite caught, but dropped coverage. A small record still uses a Save stream if the coordinator's server does not lead its shard, and a relay
forwards it after it has left the session. `late_small_results` is the original case, and `late_relayed_results` delays the relay's stream. They
catch the planted overwrite with about 60 violations each, the first only on five servers.

## Cost and coverage

A case costs about 25 CPU-seconds, 40% of them in the kernel. Six settings per fault took 10 min 11 s on a busy 32-core machine, and four
(308 cases) under 6 minutes. The `full` check then got five, which made 441 cases. With the usage checks, 161 of them took 3,975 CPU-seconds on a
loaded machine. Before de8214a, with servers and workers built with `-race`, 61 cases on 3 shards reported no race.

Before de8214a, `observe` ran both workloads at once on six virtual machines: three servers with 3 shards, two worker machines and the observer. The
faults were power loss of single servers, of all servers, and of all servers and workers; full, partial and one-way partitions; a
worker without the model; a paused server; a disk capped at 20 operations a second; and a destroyed and replaced server. There was no
violation in 941,000 records, 63,498 record reads and 7,871 snapshots. 804 calls were repeated, and the longest pause in saving was 6.2 s.
The same faults with `--speculative` gave no violation in 620,500 records, 49,934 record reads and 7,350 snapshots, and a longest pause of 5.5 s.

Until de8214a, the 100 ms target for a crashed worker was missed when the machine was saturated (worst 193 ms) and met at a quarter of the load (worst
49 ms). At full load on a shared 32-core machine, five of the six settings met it, and the worst was 131 ms.
25 ms of each time was a deliberate delay, in which results that were already sent commit. The rest was not broken down, and includes
the harness's own proxies and model. That delay is now 200 to 500 ms, so that a reset connection repeats no call
([worker-sessions.md](worker-sessions.md)).

## Cores for each case

The straggler's warm-up must save 10,000 steps within the 20 s progress bound, so it also measures the machine. With 8 six-server
straggler cases at once on 8 cores, 30 of 41 failed that bound. Of 7 at once, 6 failed with the first release's binary and 3 with the new one. With 4 at
once none failed. The bound stays, and `make faults` gives each case two cores.

## Checks that failed by chance

| Check | Cause | Change | Rejected |
| --- | --- | --- | --- |
| `TestHost_HealsAfterEachOfThreeLosses` | Its helper listed a node's replicas once, and waited for one that a canceled move had removed. The failure left no log, but a server that returns during healing gave the same message in 13 of 24 runs. | It lists them at each poll, and 0 of 24 failed. A first version dropped the states of incomplete polls, which was less strict. | Starving the test of CPU reproduced only other timeouts. |
| 200 seeds with remote effects must roll back an arrival | None did after the controller changed. | Every seed that allows that fault tries it: 37 times in 600 seeds. | Other seeds, which would pass only until the next change |
| The planted bug `salvage_without_index` | A scrub found no majority, and the case looked only for a replica that differs from one. | The case refuses both reports, and the planted bug may cause either. | |

The steps of CI added up to about 35 minutes. The fault matrix keeps 80% of the cores busy, so nothing can run beside it. The simulation's seeds and
planted bugs, which took 264 s, now run at the lowest priority beside the earlier steps. CI then took 1,543 s with warm caches.

## Late records that waited for a grant

`late_results` missed the planted overwrite in 1 of 42 runs. The model released all held calls at once, and a first request of four such
records exceeds 256 KiB, so it waits for a grant that the partition holds back. That explanation comes from reading the worker. The case
now releases one call 200 ms before the others, and caught the overwrite in 95 of 95 runs.

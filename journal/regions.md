# Scheduling on several servers

## Problem

A million agents reached 149,000 calls/s on twelve 8-core servers, against a target of 300,000. With idle steps the rate fell to
209,000 steps/s by day, against 1,000,000. [Tiles](sharding.md#tiles) on the cores of one server gained at most 10%. Of the loop's 6.1 µs a
call, the index, checks and neighbor lists took 3.1. With idle steps they took three quarters of it.

## What to distribute

Only the last row was built. The others are arguments.

| Design | Why not |
| --- | --- |
| A dispatcher with its own workers on each server | Budgets, admission, fairness and pauses would each need a protocol, and a one-slot worker would have to be lent. |
| Regions that follow the shards | A region can be ahead of the coordinator. After a rollback, equal counts of one generation then no longer prove equal steps, so every leader change would discard all regions. |
| A whole index on each server, and only the checks divided | Every server repeats the index update, about 1.2 µs a step, and archives the moves of the agents that it never checks. |
| **Regions that the coordinator feeds** | The coordinator still handles every record, so its loop remains the ceiling. |

A region is then a pure function of one ordered stream, so [history-integrity.md](history-integrity.md) needs no change. It receives
no value bytes. Any failure has one remedy, the recall, and a failover has none to consider, because a new coordinator begins without regions.

**Strips instead of squares.** The regions of a position are then one range, and equal population is a quantile. The halo is 142 m, so 11
strips of the 14 km town hold 1.2 copies of an agent. Regions turned out to be 5% to 30% busy, so squares would gain nothing.

**No handover.** A region checks the agents whose state at their clock lies in its strip. It sees a foreign agent only at its saved clock,
so near a border idle steps are saved early, and a call may be released a commit later than by one scoreboard.

## Steps to the target

`scale/million.yaml` and `million-daily.yaml` on 12 servers with 12 shards. These are single samples of 8 s without a check of the records. Each row
had other machines, whose speeds differ by up to 2x, so the loop's CPU time says more than the rate.

| Commit | Change | Calls/s | Loop's CPU time a call, µs | Steps/s by day, with idle steps |
| --- | --- | --- | --- | --- |
| 90b5cf6 | No regions; whole runs | 149,000 | 6.1 | 209,000 to 364,000 |
| 0434e70 | Regions | 152,000 | 5.3 | 561,000, 594,000 |
| d1dfdd2 | [Prefetching and fewer messages](coordinator-cost.md) | 264,000, 228,000 | 3.2 | 650,000, 574,000 |
| bb0f40c | Inputs completed outside the loop; the host withheld 11% | 247,000, against 252,000 for d1dfdd2 with 6% withheld | 2.7, against 3.2 | |

The sample of bb0f40c also locked the loop to a thread, which did not raise its share of CPU time and was not kept.
[docs/performance.md](../docs/performance.md#highest-rates) has the checked runs, at d0bb567 on hosts that withheld at most 4%.

**Regions alone gained nothing for calls.** We had subtracted the scoreboard's time from the loop's. But its phases had also loaded each
agent's state into the caches, and the new code touched it cold three times, at about 350 ns each. What is left is the same: a fifth of the
loop waits in prefetch instructions, and it is off its CPU for a sixth to a third of the time, beside the server's own replicas.

**Completing inputs outside the loop.** A region first reported only the indexes of the neighbors, and the loop read their histories. It now
reports positions and versions too, 16 B a neighbor instead of 4. The sessions' goroutines find each value in a table with the agent's two
latest ones. A miss needs no lock, because a worker can fetch any value by reference.

## Faults at the full rate

One checked run of `million.yaml` at d0bb567, sampled every 0.5 s. It repeated no call and averaged 287,000 calls/s.

| Killed | Thousand calls/s afterwards | Back above 300,000 |
| --- | --- | --- |
| A region's server | 46 and 56 for 1 s, then 152 to 283 | After 6 s |
| The coordinator | None for 1 to 1.5 s, then 121 to 147 | After 5 s |

Regions that outlive their coordinator would shorten the second. They would need a proof that the new one has seen the same steps, and were not built.

## Wrong guesses

- **A timeout of 1 s for an update.** Live servers exceeded it in four of six runs, mostly just after the creation. We suspect the first touch
  of 128 MB. It is now 5 s, unless the server also misses its status request. No later log that we read on the cluster had a false recall.
- **Archiving cell by cell in a rebuild.** The misses only moved from the trees to the histories: 2.8 and 3.2 s against 2.3 and 2.8 s, for a million
  agents with 16 states each on a loaded machine (`BenchmarkDelegation`, not committed). Without past states a rebuild takes 0.3 to 0.8 s.
- **Every released step is released again by new regions.** Not if an abandoned region had relied on idle steps that are still unsaved. Its input
  was then missing, so a list now stays until its step is saved.
- **The cache sampler is harmless without a cache.** With a model that answers at once, two of eight runs showed a false gain. The block's heap of a
  million steps cost a fifth of the rate, and filling it stopped all runs for 0.9 s. A large run now ignores the gain while its calls spend
  most of their time in outstep, and a block is filled gradually.
- **A region's refusal of an update means a bug in regions.** Two seeds instead showed that a resumed feed applied stored records before it had
  seen their generation. They now wait for it.

## Do regions stay?

Every change of the readiness rule must be repeated in them, so they stay only if they gain 1.5x for a million agents. They run on other servers, so only separate machines can tell.

**They stay.** Commit 2ddd182c ran with and without them on twelve 8-core servers with 12 shards, and seven machines of two workers with 1,536 slots each. The status was read every 10 s,
and no record was checked.

| Scenario | With regions | Without |
| --- | --- | --- |
| `million-daily.yaml`, one run each: the first 92 million steps, mostly of the night | 61 s | 143 s |
| `million.yaml`: million calls in the first 30 s | 3.8, 5.4 | 3.8 |

So they gain 2.3x with idle steps, and nothing that these runs can show for calls. The release 14321e1b made 4.5 million of those calls on the same machines.

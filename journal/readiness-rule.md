# The readiness rule

## Problem

Lockstep waits for the slowest of 20,000 heavy-tailed calls at every step, although an agent's input depends only on the
few agents near it. We need a rule that starts a step as soon as its lockstep input is known, and never earlier.

## What transfers from earlier work

| Source | What we took | What we left |
| --- | --- | --- |
| The CDC 6600 scoreboard [1, 2] | One central table that holds an operation until its operands are written (a read-after-write hazard). | It also delays a write until earlier readers are done (write-after-read). We keep one version of each state per step, which is register renaming, so an agent that is ahead never waits for a reader. |
| Conservative parallel discrete-event simulation [3] | Run an event only when no earlier one can still affect it. `max_speed` provides the lookahead, and `max_skew` is a conservative time window. | Null messages and deadlock recovery. One scoreboard sees every clock, so neither is needed. |
| Optimistic simulation, Time Warp [3] | Predict, then check: see [prediction.md](prediction.md). | Rollback. Saved steps are immutable and each one is paid for, so a prediction is checked before it is saved. |
| AI Metropolis [4] | Most of lockstep's dependencies are false, and distance and speed identify the true ones. | Clusters of coupled agents that advance together. With versioned states they are unnecessary, and a connected crowd would move at the pace of its slowest call. |

Unlike an instruction, a step does not name its operands. They are the agents that turn out to be near, so the rule has
to wait for every agent that *could* be.

## The rule

Let `p(A, t)` be A's position at step t, `d` the metric, R the radius and v the maximum speed. Let A have clock t. A
*laggard* is an agent B with clock c < t, and its *distance bound* is

    a(B) = d(p(A, t), p(B, c)) - (t - c) * v

A's *known neighbors* are the agents with a clock of at least t that were within R at t. The *cutoff* is R or, under
`max_neighbors: k` with at least k known neighbors, the distance of the k-th nearest. A is **ready** for step t + 1 when

1. `t + 1 - lowest clock <= max_skew`, and
2. `a(B) > cutoff` for every laggard B.

## Proofs

**Lemma.** `a(B)` never decreases as B advances, and `d(p(A, t), p(B, t)) >= a(B)`.
One step moves B by at most v, because a longer move is an invalid response and is never saved. Both metrics obey the
triangle inequality, so the distance falls by at most v while the subtracted term falls by exactly v. At c = t the
bound is the true distance.

**Safety.** *A ready agent's known neighbors, cut to the k nearest, are its lockstep neighbors.* By the lemma, every
laggard will be strictly farther than the cutoff at step t. If the cutoff is R, the laggard is out of sight. Otherwise k
known agents are strictly nearer, so no tie-break can admit it. By induction on t, every saved state was computed from
the lockstep input, whatever the order of completion.

**Readiness is stable.** The lowest clock and all distance bounds only rise, and the cutoff only falls. A released step
never has to be withdrawn. A stale view shows lower clocks, so it blocks more and never less.

**No deadlock.** An agent at the lowest clock has no laggard, and `1 <= max_skew`, so it is ready unless it has finished.
Every wait points to a strictly lower clock, so waits form no cycle. The dispatcher serves the lowest step first, or the oldest
[block of steps](temporal-blocking.md), and each has finitely many calls, so none starves. If calls end, the lowest clock rises.

**Waiting for one blocker loses nothing.** Without `max_neighbors`, whether B blocks A depends only on A and B, so A need
not be checked again until B advances. With it, a third agent's arrival can lower the cutoff. A therefore waits for the
laggard B with the least distance bound. By the lemma every later arrival is at least `a(B)` away, so the cutoff stays at or
above `a(B)`, and B keeps blocking until it advances. Any laggard with `a(B) <= 0` serves equally, since no cutoff is negative.

**Exact arithmetic.** The test `sqrt(D) <= sqrt(K) + m` is `D - K - m^2 <= 0` or `(D - K - m^2)^2 <= 4 m^2 K`. Squared
distances are below 2^61, and a margin m of 2^31 or more decides the test at once, so both products fit in 128 bits.

## Rooms, follows and lookahead

With lookahead L, condition 1 uses `min(max_skew, L)` and the lowest *saved* clock, for idle steps too. Known neighbors
count toward the cutoff only if they were in A's room at t, while condition 2 covers laggards in every room. And

3. every agent that A's state at t follows has a clock of at least t.

**Rooms.** A laggard's next response can name any room, so its present room proves nothing. An agent in another room
displaces nobody, so it cannot lower the cutoff. The safety proof then holds as it stands. A sleeper that ignores
neighbors is derived up to the skew limit or its next message, and so is no laggard. One under `wake: change` may wake.

**Follows.** The followed states are known by condition 3, which is stable and again waits only for lower clocks. They
are added after the cut to k, so a followed agent counts toward the cutoff exactly if it would without `follows`.

**Messages and totals.** Step t + 1 reads records up to t + 1 - L, all saved by condition 1. A message due at step d
makes d a call, unless d is in a period that never wakes, which ends in a call anyway. So waking needs only one bit
for each agent and pending step, and no message that was due by the lowest saved clock.

**Travel.** A *fast move* exceeds v, and breaks the lemma. One at step u <= t was declared by step u + 1 - L, which is
saved by condition 1. Its period never wakes, so it depends on nothing. The scoreboard derives every agent with a fast
move ahead before it checks any other. No laggard then has a fast move up to t, and the lemma holds for the rest of its
way. We considered indexing the future positions instead, but deriving them is that index.

| What else assumed v | With fast moves |
| --- | --- |
| The cut check | It derives the travelers first, or it would miss a lost call after an arrival. |
| Discarding past states | An agent keeps them until its last fast move is below the lowest saved clock. A load discards none above an underived traveler. |
| Index entries that cover several steps | None spans a fast move. |
| A region's halo | A traveler is in every region, each of which derives it. So is every followed agent. |

**The states that a follower needs.** A laggard can begin to follow an agent that is 64 steps ahead and has discarded
its earlier states. Only the last option was built.

| Option | Cost |
| --- | --- |
| Always keep them | Up to 64 states of 24 B for each agent, also in runs without `follows`. |
| Read a discarded state from its shard | The wake test needs it too, so a check would wait for I/O, in regions as well. |
| **Keep them from the run's first `follows` on** | If one of the first followers needs a discarded state, the coordinator restarts once and loads complete histories. |

A load sees only recent steps, so it forgets a `follows` that has ended, such as a phone call's. Two such runs could then restart the
coordinator for each other without end. A server now passes the runs that keep their states from one coordinator to the next. This was found
by reading. Reloading only the one run was not built: workers would have to drop one generation without ending their sessions.

Earlier `follows` were first kept down to the lowest clock, which is up to 64 lists of 2 KB for each agent. Only the cut check reads one that is two
versions old, and needs only the highest step that read each followed agent. That step now replaces them.

## How it is tested

`TestReleasesExactlyWhatThePairwiseRuleReleases` draws worlds from 1 to 2^30 wide, radii and speeds from 0 to 2^30, both
metrics and random completion orders, including steps that arrive unreleased as after a failover. After each batch it
compares every agent's readiness with a pairwise check in arbitrary precision, and each neighbor list with lockstep.

We planted seven bugs. Six failed at once: an exclusive reach, an off-by-one skew limit, no k-th-distance cut, waiting
for an arbitrary blocker under the cut, a reversed tie-break and a fixed blocker order. The seventh, a wrong index bound
when pruning coincident agents, survived because random worlds rarely have two crowded points at equal distance. It has
its own test now.

The three `TestRemoteEffects` tests generate lockstep histories with all of the above. They check releases, derived steps,
predictions and the cut check against the pairwise rule, across failovers and in regions. They found two bugs in the first
version: a load did not index the state before a fast move, and a new `follows` woke nobody in a world without other
changes. Of 34 planted bugs, they catch 27 at a fixed seed. The other seven have directed tests.

Working through the proofs also exposed an older bug. Under `max_neighbors`, the wake test reads the previous input's
cutoff. After a failover, a derived state in that input may be missing although it no longer blocks the next step, and a
wake was then missed. The test now waits until the previous input is complete too.

## Sources

Of 3 and 4 we read the abstracts. The thresholds in our cluster baseline are our own reading.

1. Scoreboarding, course notes, New Mexico State University: <http://www.cs.nmsu.edu/~pfeiffer/classes/573/notes/scoreboard.html>
2. Scoreboard basic idea, lecture slide, University of Washington: <https://courses.cs.washington.edu/courses/csep548/00sp/lectures/class3/tsld022.htm>
3. A. Ferscha and S. K. Tripathi, "Parallel and Distributed Simulation of Discrete Event Systems", University of Maryland.
4. Z. Xie et al., "AI Metropolis: Scaling Large Language Model-based Multi-Agent Simulation with Out-of-order Execution", MLSys 2025: <https://arxiv.org/abs/2411.03519>

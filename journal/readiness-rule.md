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

The rule and its proofs are in the [internals](../docs/internals/readiness.md).

## Choices for remote effects

For fast moves we considered indexing the future positions, but deriving them is that index.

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

# Inputs to a running town

## Problem

A game or a study sends events to agents while they run. Before this, a service had to keep such events itself: one took 37 s to reach a
snapshot, 1 of 100 agents saw it, and the run could not be repeated. The run must equal lockstep with the same list of inputs, although
agents are at different steps, calls outlive coordinators, and idle steps are derived without a worker. A run can have 10^7 inputs, so a
failover must not read them.

## Options

No option but the chosen ones was built.

| Question | Option | Why not |
| --- | --- | --- |
| Where is the list? | In the catalog entry, like `param_changes` | Every input would rewrite the whole list. |
| | On each recipient's shard | The order of acceptance and the request ids need one log, and an input to all would be one write a shard. |
| | **On shard 0, with three indexes** | Chosen. The coordinator's commands there apply in order and only in its term, so it knows each index in advance. |
| Who has the bodies? | The coordinator, which puts them in tasks | An agent that never wakes can collect any number, and a load would have to find them. |
| | The coordinator as a cache, as for messages | Two paths for at most a few hundred calls a second. |
| | **Only shard 0. A task has a cursor, and the worker reads.** | Chosen. It costs one round trip for a call that may have an input. |
| What holds a step until the input is saved? | A hold on the agent in the dispatcher | Rechecks, hedges, predictions and lookups would each need it. |
| | **The read itself, which names the length of the list** | Chosen. A replica refuses it until it has applied that many inputs. |

## Design

**Only the coordinator closes a step, and only while it has loaded the run.** The load has fenced every earlier generation, so a step can
be saved only through this load: from its task, its recheck, its lookup or its derivation. Hedges and predictions are tasks, so they
close their step too, and an input discards none. `coordinator/inputs.go` has the argument.

- An input enters the load's table in the event that proposes it. From then on the scoreboard does not derive its step, and each task for
  that step has a cursor. If the proposal is lost, so is the coordinator, and the read is refused for its generation.
- A surviving worker's call is rechecked against the request with the inputs, so it could not be saved without one. But a failed recheck
  repeats a call, and a call of a dead worker may be cached under its idempotency key. So a load counts the step after each saved clock
  as closed. An input's step is therefore at most 2 above the clock of an agent that is not idle.
- A call can rely on a neighbor's idle steps that are derived and not saved. A load accepts nothing until its scoreboard has settled,
  and has so derived all that an earlier load or a region can have relied on. A run with inputs has no regions.
- A rewind closes the steps that it discards, because their idempotency keys have been used. The key also varies with the inputs, for
  the case that a rollback loses one.

**A record has a receipt** if its call received an input: a digest of those inputs, the length of the list that it depends on, and the
first due input that did not fit. The record and its idle period give the agent's cursor, as for messages. So nothing marks an input as
delivered, and a rewind delivers it again without touching the list. `reuse` compares the digests, since a fork has other indexes.

**The coordinator holds only recipients, and only of the steps near the clocks.** A load reads the pairs of step and id up to one step
above the highest clock, and the next ones are read ahead. Until they arrive, a step cap holds the scoreboard. After a period that never
wakes, and in a child's first call, the coordinator does not know whether an input is due, so the worker asks.

**A rollback of shard 0** can lose an input that another shard's record has received. Each shard keeps the highest length that its
records depend on, and the comparison of lineages refuses a shorter list. Readers use that comparison too. An input also counts as a record
of its generation, which exposes a shard that returns with a step computed before the input. The rewind goes to a lower bound of the lowest
clock at the time of the lost input: exact if inputs are frequent, and otherwise up to `max_skew` steps lower than necessary.

**Each key is its own digest bucket,** so reads, scrubs and repairs need no new code. An input takes four keys and four digests. They
are outside the run's total of digests, because the check of messages sums that total, and would then read 4 x 10^7 digests. So an index
key that is lost together with its digest goes unnoticed until `verify`. A total for each range of steps would close that.

**A backup** needs the inputs before its cut, and all that precede its newest record. A scan that moves to another replica sees newer
records, so the backup first reads the clocks, then the inputs, and then only the records up to those clocks.

**A fork** carries an input to all agents as one input for each agent that has yet to receive it.

**`min_step_duration` and a lowered `max_skew`** are the same step cap. The scoreboard keeps the highest `max_skew` that the run has had,
so saved steps stay valid in a load, a backup and a read. Raising it beyond that loads the run again. The pace counts from a step's first
call or derivation, and not from a schedule, so a town that was held up does not rush afterwards.

**`plan`** needs no inputs in its scoreboard. An input is known before its step, so the trace ends the idle period there. A pilot's inputs count as typical, unless the scenario
lists other ones, which is refused.

## What the tests found

The simulation adds inputs and changing limits to every other kind of seed, and catches 13 planted bugs. The first 330 seeds found only
faults of the step cap, and I wrongly concluded that acceptance was right. The next 900 found the first two of these.

- **A replica dropped inputs.** While a run's clocks cannot be loaded, each command replaces the run by a copy of its published state. A
  second input in one batch so saw the old length, and the replica ignored it and all later ones. A repeated request was then added twice.
- **A lost input went unnoticed.** After a rollback of shard 0, a record with the input was saved between the comparison of lineages and
  the fence. The load now compares the lengths again after the fence.
- **The first input of a large idle town waited for minutes,** which an independent tester found. A busy scoreboard never runs out of work.
  It has also settled once its lowest clock passes the highest one of the load.
- A lowered `max_skew` missed queued guesses, steps whose agent had a call or the flag of an attempt for an earlier step, and steps that
  were released while the scoreboard settled. So calls and idle steps now have a cap each.
- After a load, the pace took the bound of `param_changes` for the highest step that had begun, and so counted from the allowance.
- In births, saving a lost birth again canceled the surviving call of the child.

## Measurements

These are single runs of `BenchmarkInputs` and `BenchmarkInputFailover` in `test/faults`, on an otherwise idle machine of 32 cores, with 3
servers, 3 shards and 20,000 agents.

| Inputs a second | Acknowledgment at p50 / p99 / worst, ms | Step above the clock, at most | Calls a second |
| --- | --- | --- | --- |
| 0 | | | 1,024 |
| 100 | 5.6 / 7.5 / 11 | 2 | 1,027 |
| 2,000 | 10 / 16 / 26 | 2 | 1,025 |

With 10^7 inputs, the first call came 293, 258 and 241 ms after the coordinator's crash, against 129, 151 and 169 ms without any. Half of the inputs were
delivered, and the others were 1,000 for each later step. Submitting the 10^7 took 126 s.

I blamed the load's read of the recipients between the clocks, and let the standby read them ahead before measuring. That run had a skew of 3 to 7 and no standby, and
the read took 7 to 9 ms of 257, 196 and 242, against 125, 168 and 206 ms without inputs. Most of the difference precedes the election: the kernel frees a killed process's memory before it closes its sockets, at about 0.12 ms a MiB, and
the submission has filled the server's caches. The benchmark now reports that time, and adds crashes at a skew of 48. Two copies shared a machine, on 16 cores each.

| Milliseconds | Skew | Until the process has exited | From then to the first call |
| --- | --- | --- | --- |
| No inputs | A few steps | 52 to 66 | 103, 103, 122, 131, 134, 172 |
| 10^7 inputs | A few steps | 79 to 146 | 124, 128, 147, 150, 160, 169 |
| No inputs | 48 | 68 to 95 | 71, 78, 80, 81, 90, 94 |
| 10^7 inputs, read at the takeover | 48 | 125, 141 | 181, 234 |
| 10^7 inputs, read by the standby | 48 | 122 | 86 |

A timeout cut off the other crashes of the last two rows. So the standby's read removes the one cost that grew with the inputs, and the takeover is within the range of
a run without any. **The whole failover is still 50 to 80 ms longer,** for the exit. A server whose caches records have filled should show the same, which was not measured.
The killed server also needed about 17 s to become ready in two of three restarts, which has not been traced.

A standby must read from its own server's store, and is dropped if that store is replaced. Another replica can be ahead with inputs that a rollback then
loses, and a recipient without an input would be woken for nothing.

What limits the speed: a load without a standby reads every pair of step and recipient between the clocks, at 1 to 2 µs each, before its first call.
A submission writes eight keys an input through shard 0, and reached 79,000 inputs a second. Live inputs were not driven to a limit.
The first input of a town of 110,000 mostly idle agents took 1.8 s in one trial on a loaded machine, because the lowest clock must first
pass the highest. No benchmark has compared a run without inputs before and after this feature.

# Births and removals

## Problem

An `AgentIndex` was four things at once: a storage key, a shard, an array index and the id order. With `max_agents`, responses add and
remove agents, a child's id sorts anywhere, and a run can have ten times more ids than living agents. Memory, failover and snapshots
must follow the living agents, and a run without `max_agents` must keep its bytes and its speed.

## Options for the index

The sizes are computed from the structs. No option but the last was built.

| Option | Why not |
| --- | --- |
| A permanent index, which a worker registers on shard 0 before it saves the parent | A second commit for each birth, on one shard. A rollback of shard 0 alone would give a saved index to another id. Every reader needs a table of ids that is at least as new as its records. The dense tables take about 400 bytes an id, so 400 MB for 10^6 ids, unless the coordinator translates to indexes of its own at every boundary, including announcements that precede the load. |
| A permanent index, which the parent's shard assigns | No second commit, but the same tables. The shard must also rewrite the parent's `send` and `follows`, which can name its children. |
| Store keys ordered by id | Scans would be in id order, but every key, cursor, digest and repair would have two forms. |
| **A reusable index, which the parent's shard assigns, and ids in the records** | Chosen. |

## Design

**An index is a slot.** It holds one agent at a time, and the lives in one slot are disjoint ranges of steps. So an `AgentStep` still
identifies a record, a value, a call and an idempotency key, and every dense table stays dense. Initial agents have their rank, as before.

**Records describe themselves.** Each record of such a run has its agent's id, and `follows` and `send` name agents by id. No reader, and no
failover, needs a table of ids, and none can have a stale one. A record's content does not depend on any slot, so a repeated step after a
rollback may get another slot without changing anything else. The cost is about 25 bytes a record before compression.

**A child is on its parent's shard.** The worker sends the parent's record followed by those of its children, which have the parent's index.
The shard accepts or ignores them together, in one log entry, and gives each child the vacant slot with the lowest last step, or a new one.
That choice is a function of the stored lives, so all replicas make it alike, also after a restart or a rewind. The cost is that a town which
descends from one agent uses one shard, and that the coordinator's tables then have `shard count` entries for each agent.

**A slot is vacant when the coordinator says so.** A search can read a removed agent's last state until the lowest saved clock is two steps
higher. Only the coordinator knows that clock, so it sends each shard a reuse step, fenced by its generation. A fixed delay of twice the skew limit
needs no command, but with 10% of the agents replaced in each step and a skew of 16 it takes 4.4 slots for each living agent. A hint in the worker's
record would outlive a rewind, because a recheck gives an old record the new generation.

**The registry** (keys with prefix `k`) has one key for each birth and removal, ordered by step and a hash of the id. It is derived from the records, like the
message index, so a rewind deletes a range of it. A child's id begins with its first step, so a lookup by id is one seek on each shard. A shard
keeps each slot's lives in memory, at 8 bytes a life. They say which records exist, so a scan still notices a missing one.

**Id order is restored where it is observable.** The scoreboard breaks ties under `max_neighbors` by id, the worker sorts neighbors by id, and
readers sort each step. An inbox is ordered by step and sender id. The message index keeps its layout: the recipient's number is a hash of its
id, and the value is an envelope with both ids. A reader drops the envelopes of other ids, and sorts the messages of each step. An inbox
backlog is a step and an ordinal, since it must not depend on a slot.

**The scoreboard needs no new wait** (`scoreboard/population.go`). A child is added before its parent advances. A removed agent leaves the
spatial index and wakes its waiters, and the archive keeps its last states. An unknown id in `follows` is either long removed or born on a
shard whose feed lags. Its first step tells which: once the lowest clock has reached that step, it is removed.

**Names.** A response's own id, children and `follows` are valid without a lookup. For another id with the first step f, the worker asks
all shards, and refuses the response at once if none has the id and every shard's lowest clock is at least f. Otherwise the record depends on a
step that is not part of its input, so it waits until the coordinator has used that birth, or all of step f, and the worker then asks again. That
cannot deadlock, because f is below the response's step. It is repeated whenever the call gets a generation.

| Rule | Result |
| --- | --- |
| One lookup, polled until it is final (the first version) | Wrong twice. The answer outlived a rollback, since a recheck compares only the request. And a shard that loses a birth before the coordinator has used it is reopened in the same generation, so the cached answer stayed. |
| Look up again in a recheck | Fixes only the first. |
| Wait until the lowest clock is f | Right, but a message to a newborn neighbor would wait for the slowest agent of the town. |
| **The coordinator confirms the birth or the step** | Chosen. It costs a round trip and a second lookup, which is cached, for a response that names a child. A wait needs no polling. |

A result that waits has reported its cost, so the budget charges that instead of the maximum. Before, it could pause a strict budget early, and under an
estimated one the dispatcher discarded it to end the deadlock. After a failover its cost is unknown again until it is saved.

**Failover.** A load reads the agents that exist at its first step, and then the later records, so its cost follows the living agents. It
applies each step's births before that step's other records. Besides the usual check of the cut, two facts prove a rollback: a saved name whose
birth no shard has, and a reused slot whose previous agent a search could still read.

**Rewinds** cut the lives at the kept step. An agent that was removed later is living again.

**Backups** have a consistent cut, which a scoreboard selects as in any run. The first version ended at `min_step`, and a restore paid again for
up to `max_skew` steps. A record does not say how many children it has, and a resumed scan can return a parent without one. So a first scan lists the
calls above `min_step`, whose children the second scan then cannot miss. A call that names a child is in the cut only if that birth is. The reader does
not repeat the cut: the restored run's load checks it. A restore gives each child an index on its parent's new
shard, by the shard's own rule, and the shard checks that choice. Keeping the original indexes was simpler, but a load then gets a child and
its parent from different feeds, and the parent could advance first.

**Forks** stage the agents that exist at the fork's step as initial agents, with new ranks, also those that this step removes. The origin's
other ids follow them in the id list of shard 0, and only a lookup of a name reads that part. Carried messages stay under the initial index of
their recipient. **`diff`** matches agents by id, and holds one flag for each.

**`reuse`** finds the origin's states by id, in each step's sorted ids, and copies a hit's children. Equal requests are not enough: the response
may name a child that only the origin has. Such a name needs the fork's lowest clock at its first step, and one lookup. Until then, no lookup of
that step or a later one is answered, since a miss would cost a call. Inboxes are read one at a time, but only if the scan has seen a message to that id.

**`plan`** gives each agent of a trace an index, which it reuses after `max_skew` + 2 steps, and replays births on the real scoreboard. For the stub's
town it runs the lockstep reference, because the generator that builds no requests knows only a fixed population. Beyond the pilot, the population's change in
each half of the pilot's length is a constant multiple of the previous one. A line would miss exponential growth, and an exponential would turn a
population that levels off into `max_agents`; this one rule has both, and decay. A change within three standard errors of a random walk is no trend. It cannot foresee a cycle
or a limit that the pilot has not approached. Calls follow the population, and a step's time is the larger of the pilot's critical path and its work over the slots.

## What the tests found

- The first property test let a response name any child of an earlier step, and saved it at once. The load then reported lost births in 4 of 4
  runs. The test was wrong: such a response must wait until the birth is saved. With that wait, 6,000 random towns equaled lockstep across
  failovers, and none deadlocked.
- A run with a spent budget never paused: a result that waited for a name counted as a call in flight, and the budget allowed no call that would
  decide it. Workers now report such results.
- 1 of 400 simulated seeds repeated a call. A rollback led to a history that removed the agent, which discards its later results, and a second
  rollback brought the first history back. The oracle now treats that like a failed recheck.
- With all shards rolled back, a parent's kept call saved the birth again, and the dispatcher canceled the child's kept call. It now keeps it. If the child gets another
  index, the call is still repeated, as the guarantees allow for one that depends on a lost step.

## Cost

One run each of 10,000 agents and 40 steps, with 3 shards and an HTTP model that answers at once. The machine's load was about 300, so only the
CPU time, which is that of all of outstep's processes, says anything.

| Run | Ids | CPU time | Largest process |
| --- | --- | --- | --- |
| Without `max_agents` | 10,000 | 75 s | 401 MiB |
| A quarter of the agents replaced in each step | 110,752 | 88 s | 488 MiB |

`BenchmarkPopulation` in `test/e2e` has 100,000 living agents on 3 shards, at zero latency. The two towns alternated on an otherwise idle 32-core machine.

| Town | Ids | Peak memory of a server, MiB | Failover, s | Snapshot, s | Steps/s |
| --- | --- | --- | --- | --- | --- |
| Fixed | 100,000 | 852, 947, 942 | 0.31, 0.25, 0.27 | 0.073, 0.072, 0.058 | 42,900, 51,700, 50,300 |
| A quarter replaced in each step | 993,932 | 1,058, 1,136, 1,092 | 0.30, 0.35, 0.29 | 0.272, 0.237, 0.254 | 43,700, 45,100, 47,700 |

The goal was 1.5 times the fixed town's figures, which the snapshot misses. It has 125,000 records, since a removed agent's last one counts.
Shards deliver them by index, so the server must receive all of them and sort them by id before it writes the first.
Sorting by 8-byte prefixes, with doubling buffers, then took a 7-step town's snapshot from 0.30, 0.27 and 0.33 s to 0.22, 0.24 and 0.19 s. That is still
3 times the fixed town's.

In a profile on a loaded machine, the request's one goroutine took 175 ms a snapshot, against 53 ms in the fixed town: 36 to merge and decode the shards' records, 44 to copy them
in doubling buffers, 34 to sort, and the rest to decode them again, convert and write. Now a goroutine for each shard converts its records into chunks as they arrive, and sorts 16-byte keys.
The request's goroutine only merges the keys and writes. At a load average of 190, a 7-step town's snapshot then took 176 ms (143 to 391) instead of 296 (237 to 769), and the fixed town's 101 and 107.
These are medians of 15 alternating requests. **That is 1.7 times the fixed town's, for 1.33 times the bytes, and still above the goal.**

At 81e6a4a2, `BenchmarkPopulation` ran three times on a machine whose host withheld up to 15% of the CPU time. **Memory now misses the goal too**, at 1.5 to 1.6 times. The likely cause is the
[higher garbage limit](rounds.md) of a large heap, which was not tested by itself.

| Town | Peak memory of a server, MiB | Failover, s | Snapshot, s |
| --- | --- | --- | --- |
| Fixed | 863, 948, 960 | 0.26, 0.26, 0.24 | 0.090, 0.062, 0.065 |
| A quarter replaced in each step | 1,419, 1,483, 1,476 | 0.36, 0.39, 0.29 | 0.147, 0.102, 0.115 |

`examples/python/wolf_sheep.py` took 21.0, 20.0 and 21.5 s including its start, and a lockstep loop 36.6, 36.8 and 37.1 s. These are three seeds on a busy
machine. The step function was the example's, with the rules and simulated latencies of a reference model in place of its own.

## Balance

A child stays on its parent's shard, so the shards' populations drift apart. These are the medians of 21 runs of a model in which each agent spawns and is removed
independently, as in the stub. Each figure is the fullest shard's agents over the mean.

| Initial agents | Steps | Birth and removal share | 3 shards | 12 shards |
| --- | --- | --- | --- | --- |
| 100,000 | 36 | 0.25, 0.25 | 1.01 | 1.06 |
| 100,000 | 5,000 | 0.01, 0.01 | 1.05 | 1.19 |
| 100 | 140 | 0.1, 0.05 | 1.25 | 1.77 |
| 20,000 | 5,000 | 0.25, 0.25 | 1.36 | 2.85 |
| 1 | 17 | 1, 0 | 3 | 12 |

So it takes a thousand generations or a handful of founders to matter, and only in a run whose shards limit it. Moving a child would make a birth a commit on two shards.
A fork spreads the agents again.

## Open

| Gap | Note |
| --- | --- |
| `plan` and `bench` | They report no snapshot lag, and `bench` neither dispatch latency nor `verify`'s rate. The lower bound breaks ties under `max_neighbors` by index. |
| Balance | A town that descends from few agents uses few shards. A restore could spread the children that are born below the load's first step. |
| Index limit | The run pauses once a shard has 10^7 / shard count indexes. No test reaches that. |
| Cost of history | A fork lists its origin's ids, and `verify` its names, by reading from the first step. A replica loads 8 bytes for each life. |
| Ties | Many agents at one point cost a linear search under `max_neighbors`, because the tree is ordered by index. |

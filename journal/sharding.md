# What to shard

## Problem

One Raft group stores every byte on every replica. The scale target, 20,000 steps/s of 8 KiB, is 160 MB/s on each, and the
test machines' disks wrote 213 MB/s. Where one group saturates, on three 8-core servers with a model that answers at once:

| Records | Steps/s | Limit |
| --- | --- | --- |
| 300 B | 139,000 to 145,000 | The scheduling goroutine (99% busy in the 10^8-record run); the leader used 3.5 of 8 cores |
| 8 KiB | 10,400 to 12,500 (85 to 100 MB/s) | Not isolated. The store alone applies 14,000 to 23,000 a second, because a flush compresses on one core. |

So bytes need shards. Scheduling became a limit with later targets: 1,000,000 agents at 300,000 calls/s, or at 1,000,000 steps/s
when 89% are idle.

## Which agents share a shard

Twelve shards, from the stub town's positions (commit 6790f92, removed afterwards). Load is the busiest shard's over the
mean, at step 300 of `festival` and step 10 of `crowd`. The rebalanced grid is cut into equally populated cells at every step,
which no real system could afford, so it is a best case for spatial partitioning.

| Town | Scheme | Records | Neighbor entries | Entries from another shard | Migrations per world step |
| --- | --- | --- | --- | --- | --- |
| `festival` | Rank in id order, mod 12 | 1.00x | 1.14x | 92% | 0 |
| | Fixed 4 x 3 grid | 1.81x | 5.56x | 6% | 39 |
| | Rebalanced grid | 1.00x | 5.63x | 10% | 57 |
| `crowd` | Rank mod 12 | 1.00x | 1.00x | 92% | 0 |
| | Fixed grid | 6.08x | 6.08x | 50% | 0 |
| | Rebalanced grid | 1.00x | 1.00x | 92% | 0 |

Space buys locality where there is little to send, and loses either balance or locality in a crowd. Each migration would also
be a transaction between two Raft groups, and a read would have to find the shard that held an agent at that step. We chose
the rank. It balances exactly, and a snapshot in id order is a round-robin merge.

## Who schedules

The plan was a scoreboard in every shard, each following all the others. We built the alternative, one coordinator over
sharded storage, and did not build the first. This table is therefore an argument; [tiles](#tiles) has the measured partitions.

| | A scoreboard per shard | One coordinator |
| --- | --- | --- |
| A 1-slot worker | Must be lent between shards | Takes the lowest step anywhere |
| Lowest step first, rate limits, budgets, fairness, hedge budget | Approximate, or a protocol for each | Exact |
| Feeds | N(N - 1), and every shard takes in every step | N |
| A leader fails | Its agents stop, and soon block the others | The same, or all wait about 0.2 s if it is the coordinator |
| Ceiling | The feed and index update, which every shard repeats | The whole scheduling loop |

The objection to one coordinator was its egress, and it failed twice:

- **Bulk bytes need not pass through it.** Workers send records to shards and fetch values over 1 KiB from them. Twelve servers
  saved a median of 44,200 steps/s of 8 KiB, 3.2 times as many as three.
- **Neighbor lists shrink.** A session remembers the states that it has sent, so a task in `crowd` takes 23 KB instead of 213 KB
  ([crowd-inputs.md](crowd-inputs.md)). That is 8.5 MB/s at real latency, and the coordinator's server used 0.9 cores.

Its real limit is CPU, which we had underestimated. From a scoreboard of 3 µs a step we expected 300,000 steps/s. The whole loop
took 7 to 9 µs on a busy virtual machine, and 1,000,000 agents reached 112,000 steps/s.

## Tiles

Figures are µs of wall time for each step, in replays of the example towns with a 3,000-agent plaza, 24,576 slots and no I/O:
`go test -run '^$' -bench Core -benchtime 1x -cpu 8 ./internal/schedule/coordinator`. They exclude the driver, and include one
`Decide` for at most 256 calls. *Node* is an idle 8-core virtual machine, and *loaded* a 32-core AMD EPYC one with other work. Both
changed speed by up to 40% between runs, so most comparisons on the loaded machine ran their variants simultaneously.

### The roofline

The targets allow 3.3 µs a call, and 1 µs a step with idle steps. By coverage counters, a call in `plaza` takes one index update,
2.4 blocker searches and a neighbor list, which scan 11 leaves in all. A step of `daily` takes 0.7 updates, 1.5 searches and 0.28 spans.

With a million agents the state is 550 MiB, so memory latency is the limit. We estimate 30 cold cache lines a call. At 100 ns each
that is 3 µs one after another, and 0.3 µs if ten overlap. Profiles on the loaded machine show 150 to 480 ns for one miss, and
about 50 ns in a preloading loop. So one core can just reach the target, and the part outside any fork (1.5 to 1.9 µs a call, 0.35 µs a
step with idle steps) bounds any number of cores at 530,000 to 670,000 calls/s and 2,800,000 steps/s.

### Private halos or shared memory

- **Halos** (b0a53f7, removed): fixed tiles of equal population, each a private scoreboard that also follows `radius + 64 * max_speed`
  around its area. A batch needs one fork. The prototype has no idle steps, whose exchange would add rounds of messages.
- **Shared**: one index. Each batch is split into subtrees by load. Phases that only read the index alternate with phases in which
  each tile writes its own subtree.

The scoreboard alone, on a node, with equal inputs. Each cell is one run. "Ideal" schedules the timed tasks on 8 cores without overhead.

| Town | Design | Copies of a step | 1 core | 8 cores, ideal | 8 cores |
| --- | --- | --- | --- | --- | --- |
| 20,000 | Shared | 1 | 2.9 | 0.9 | 1.8, 1.9 |
| | 16 with halos | 2.62 | 5.1 | 1.3 | 2.1, 4.6 |
| 1,000,000 | Shared | 1 | 2.0 | 0.7 | 1.7, 1.5 |
| | 16 with halos | 1.16 | 5.3 | 3.2 | 2.3, 2.4 |
| | 256 with halos | 1.83 | 4.3 | 1.2 | 1.9, 1.7 |

The estimate of 16% for the halos was right, but we had missed the imbalance: calls start region by region, so a batch keeps one or
two large tiles busy. We kept shared tiles. Tiles on several servers need halos; they are the [regions](regions.md).

### When to fork

The first executor started 7 goroutines for every phase and then blocked. It was **slower than no executor**. These are consecutive single runs of `plaza` on the loaded machine:

| Executor | Loop | Outside forks | Median phase, µs | CPU of the process |
| --- | --- | --- | --- | --- |
| None | 6.1 | 2.7 | 220 | 8.4 |
| 8 goroutines, the caller blocks | 7.1 | 3.7 | 237 | 14.4 |
| 4 goroutines, smaller tiles, the caller spins | 5.2 | 2.7 | 185 | 12.0 |
| The same, and all spin between forks | 3.8 | 2.6 | 78 | 26.5 |

We infer that a goroutine takes about 200 µs to start, as long as the phase, and that a blocked caller resumes on a core with cold
caches. The tasks themselves take 1.3 to 1.6 times as long on several cores. A node gave 5.6 to 6.6, 6.3, 4.8 and 4.9 for these rows.

| Further option | Result | Kept |
| --- | --- | --- |
| Each goroutine starts the next | 6.3 against 5.8 in `plaza`, on a node | No |
| 1,024 calls a decision, 5 goroutines | 3.2 to 3.4 with a million agents, against 3.1 to 3.2 for 256 calls without forks, and 3.5 to 3.7 for 1,024 without | No |
| Checks beside the dispatcher's `startCalls`. An uncommitted prototype, because it races with derived steps. | With a million agents, 5.0 against 4.3 on a node and 5.4 against 5.3 loaded. With 1,024 calls, 4.2 against 4.7. Single runs. | No |
| Two goroutines that spin between forks (942e3ff, removed) | `plaza` 4.2 to 4.8 against 4.9 to 6.6; `daily` 2.3 to 2.6 against 2.4 to 3.4; a million agents 4.4 and 5.1 against 5.2 and 5.4, and with idle steps 1.06 against 1.31 | No. It takes two cores from replicas and sessions. Not measured on a cluster. |
| Huge pages for the heap | 4.8 to 4.9 against 5.2 to 5.4 with a million agents | No. Go has no setting for it. |
| **Time the first tasks, and fork only if 1.2 ms of work remains** | Below | Yes |

### Result

Three runs each on the loaded machine. The later columns include the dispatcher's preloading of bad305e.

| Town | 1a3bbd2 | de19bd2 without forks | de19bd2 | Longest `Decide`, ms | Heap, MiB |
| --- | --- | --- | --- | --- | --- |
| `plaza` | 5.8 to 6.3 | 4.4 to 4.9 | 4.2 to 4.8 | 9 → 12 | 20 → 18 |
| `daily` | 3.3 to 3.6 | 2.4 to 2.8 | 2.4 to 2.6 | 63 → 18 | 75 → 30 |
| 20,000 asleep, `wake: change` | 1.9 to 2.1 | 0.21 to 0.26 | 0.20 to 0.23 | 2,751 → 10 | 76 → 18 |
| 1,000,000 agents | 6.0 to 7.3 | 3.5 to 4.2 | 3.6 to 4.3 | 68 → 16 | 624 → 548 |
| The same with 10% calls (1a3bbd2: one run on a node) | 1.8 | 1.1 to 1.2 | 1.0 to 1.1 | 500 → 23 | 1,071 → 590 |

Nearly all of the gain is from the [index](scoreboard.md) and from overlapping cache misses on one core. In steady state, further
cores gain 0% to 10%. They do pay in a load, whose cut check is 2.5 to 4 times as fast. The core alone stays just short of both targets for
a million agents. Its limits are memory latency, and phases that are too short for the wakeup of a virtual CPU.

### On a cluster

`examples/scale/million.yaml` on 8-core servers with three replicas and about 20,000 slots, one checked run each, at 90b5cf6:
112,000, 134,000 and 149,000 calls/s on 3, 6 and 12 servers. That is half of the target.

With six servers, the loop was never idle, and its server used 3.9 cores. A profile gives the loop 6.1 µs a call:

| Part | µs | Can fork |
| --- | --- | --- |
| Index updates and checks | 1.7 | Mostly |
| Neighbor lists | 1.4 | Yes |
| Starting calls | 0.8 | No |
| Feed | 0.75 | No |
| Reports | 0.6 | No |
| Outboxes and the rest | 0.85 | No |

Unchecked trials of 15 s on the same machines, one each, gained nothing:

| Variant | Calls/s |
| --- | --- |
| Unchanged | 144,000 |
| 2,048 calls a decision, so that phases fork | 87,000 |
| 1,024 calls, and two spinning goroutines | 126,000 |
| 2,048 calls and transparent huge pages; another server coordinated | 120,000 |

The serial part alone is 3 µs, and the whole server spends 26 to 28 µs a call. Each bounds one 8-core server at about 300,000 calls/s,
with perfect forks and no idle core. We concluded that this rate needs the dispatcher and the sessions divided among servers. That was wrong:
both figures were mostly cache misses and messages, not work. See [the outcome](#with-regions).

`million-daily.yaml` on 12 servers saved 1,063,000, 871,000, 889,000, 364,000, 234,000 and 209,000 steps/s in its first six tenths.
It was stopped there, so its records are unchecked.

### With regions

[Regions](regions.md) move the index and the checks to the other servers, and keep one dispatcher. Thousand steps/s of checked runs, on
different machines of one kind:

| Design | 3 servers | 6 | 12 | 12, with idle steps | Coordinator's server, µs a call |
| --- | --- | --- | --- | --- | --- |
| Tiles on one server (90b5cf6) | 112 | 134 | 149 | Stopped | 26 to 28 |
| Regions, prefetching and fewer messages (d0bb567) | 184 | 262 | 326, 301, 287 | 1,846 | 12 to 15 with 12 servers |

### Bounded decisions

A `DrainReady` stops at a limit that counts checks and scanned entries, so it is deterministic. Checks proceed lowest step first.
Three decisions wait until none remains: canceling an announced call as blocked, pausing for a call budget, and speculating. So does the
save of idle steps that only the lowest clock needs, or 64 steps of sleepers would be 64 spans each. The cut check ignores the limit,
because it runs off the loop.

## Consequences

- Shards do not check that a step was released. Any coordinator, even a deposed one, sends only true inputs, and workers hold
  predictions until they are confirmed. A restore from backup breaks that argument, so results carry a generation
  ([history-integrity.md](history-integrity.md)).
- A result that is acknowledged just before its worker announces appears in no announcement. A new coordinator therefore waits
  for its feeds to catch up ([coordinator-core.md](coordinator-core.md)).
- A small run's scoreboard is rebuilt after a failover. That took 0.5 to 1.3 s for 65 steps of 20,000 agents, so larger
  runs now keep a [standby](failover.md).
- Under a partial partition, the feed first tried the direct link, then each replica as a relay, including the leader and itself.
  That paused saving for up to 5.5 s. With only the third server as a relay, the longest pause in three such partitions was 1.3 s.
- A deferred wait for the coordinator's goroutines turned a panic into a leader that sent heartbeats and scheduled nothing. A panic
  now ends the process.

# What to shard

## Problem

One Raft group stores every byte on every replica. The scale target, 20,000 steps/s of 8 KiB, is 160 MB/s on each, and the
test machines' disks wrote 213 MB/s. Where one group saturates, on three 8-core servers with a model that answers at once:

| Records | Steps/s | Limit |
| --- | --- | --- |
| 300 B | 139,000 to 145,000 | The scheduling goroutine (99% busy in the 10^8-record run); the leader used 3.5 of 8 cores |
| 8 KiB | 10,400 to 12,500 (85 to 100 MB/s) | Not isolated. The store alone applies 14,000 to 23,000 a second, because a flush compresses on one core. |

So bytes need shards, and at the target's rate scheduling does not.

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
sharded storage, and did not build the first. The comparison below is therefore measurement against estimate.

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
takes 7 to 9 µs on a busy virtual machine, so 1,000,000 agents reach 112,000 steps/s and miss the goal of 200,000. In a
profile of that run, taking in saved steps was 32% of the loop. Every shard would repeat that part, so a scoreboard per shard
could be at most 3.1 times as fast, and 2.3 times with six shards.

We kept the coordinator: 112,000 steps/s is a model call a second on 112,000 slots, over five times the scale target. If that
ceiling ever matters, building tasks (26% of the loop) only reads the scoreboard and can run on other cores first.

## Consequences

- Shards do not check that a step was released. Any coordinator, even a deposed one, sends only true inputs, and workers hold
  predictions until they are confirmed. A restore from backup breaks that argument, so results carry a generation
  ([history-integrity.md](history-integrity.md)).
- A result that is acknowledged just before its worker announces appears in no announcement. A new coordinator therefore waits
  for its feeds to catch up ([coordinator-core.md](coordinator-core.md)).
- The scoreboard is rebuilt after a failover instead of being kept warm on followers. The scan of 65 steps of 20,000 agents takes
  0.5 to 1.3 s, and real calls last longer than that.
- Under a partial partition, the feed first tried the direct link, then each replica as a relay, including the leader and itself.
  That paused saving for up to 5.5 s. With only the third server as a relay, the longest pause in three such partitions was 1.3 s.
- A deferred wait for the coordinator's goroutines turned a panic into a leader that sent heartbeats and scheduled nothing. A panic
  now ends the process.

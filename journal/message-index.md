# Inboxes and totals

A message is part of its sender's record, and may wait 100,000 steps for its recipient. A new coordinator must find it without reading the run,
and a recipient that never wakes must not fill the coordinator's memory. The options below were compared by reasoning. None was measured.

## Where an inbox comes from

| Option | Assessment |
| --- | --- |
| The coordinator holds every undelivered message | Memory and failover time grow with their number. |
| A copy on the recipient's shard | Needs a transaction across shards, or a second commit before the recipient's call. |
| An index on the sender's shard | Chosen. It shares the record's batch. A read asks every shard, so the coordinator caches recent messages. |

Delivery writes nothing: the cursor follows from the step of the agent's last call, and a record stores it only if the inbox overflowed.

The first design ordered the index by recipient alone. Each flush would then overlap the whole index, a rewind could not delete one range, and
no range would ever be final for a scrub. A period of 128 steps now precedes the recipient. An inbox that is 5,000 steps old takes 40 seeks a shard.

## Totals

A sum for each step on each shard would make reads cheap. But applying a record reads nothing, so the shard lacks the previous counters, and a
key that changes cannot be repaired from a peer at another log index. Totals are therefore not stored. The coordinator sums the changes in its
feeds, and other readers scan.

The cost is that a load begins `lookahead - 1` steps below the lowest clock instead of one. Those steps also have every message that can still
wake an agent, so no index by step is needed. A fork scans up to 63 steps for its earlier totals.

## Failover

A million waiting messages cost a failover nothing measurable ([figures](../docs/performance.md#recovery)), since a load reads none of them.
Delivering them all at once took 4.4 to 4.9 s on 8 cores that also decoded and checked each in the model, and raised a server's peak memory by
about 210 MiB. We did not vary their number beyond 0 and 1,000,000. CPU steal was 0.2%.

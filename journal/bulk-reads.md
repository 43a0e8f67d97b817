# Reads that cost what they return

Timings are from one shared 32-core machine at load averages of 40 to 110, with three servers, one shard and data directories in memory.

## The problem

One server merged every shard's resolved records into one stream, and the client filtered it. So `export --agent` and `input` read everything,
most records crossed the network twice, and across machines export and verify reached 215,000 and 145,000 records/s. With idle steps and a
growing memory, the resolved form of `daily` has 10 TB.

## Filters

A scan names ranges of agents and the parts that it omits, and the store seeks. The selection is a POST body, because the neighbors of one
agent in a crowd exceed the 64 KiB of a request's headers. `input` reads its agent, everyone's position from the summaries, and its neighbors' `public`.

| Command | Before | Now |
| --- | --- | --- |
| `export --agent`, 20,000 agents of 32 KiB, 3 steps | 4.85, 4.54, 2.39 s | 0.06, 0.04, 0.04 s |
| `input`, the same | 1.35, 1.24, 0.52 s | 0.10, 0.08, 0.07 s |
| `export --agent`, 5,000 steps of 20,000 agents, 99% idle | | 0.07, 0.05, 0.05 s |
| The same, 300 agents with a call at every step | | 0.15, 0.12, 0.10 s |
| The same, 400 agents of `daily`; 496 MB of output | | 0.08, 0.07, 0.08 s |

Nothing here was read from a cold disk, where a call at every step costs 5,000 random reads, six at a time. `input` still reads every id and
position, since the store has no spatial index.

`input` used to take a saved step as proof that its input was determined. An idle step under `wake: never` is saved before that, so `input` now
applies the readiness rule to the saved positions itself. It no longer needs the coordinator.

## The stored form

Only the first step is resolved by the servers. 400 agents of `daily` for 5,000 steps then take 199 MB instead of about 200 GB.

The stream is no longer dense, so three checks replace the old one: a response ends with an empty frame, the first step must have every
selected agent, and the resolver refuses any later gap. A broken stream resumes at the exact record, because repeating a first step may cost
4 GB. All responses must name the same rewind generation; the old client could join two histories when it resumed.

The first resolver kept values immutable, with a comparison and an allocation for each record. That made an export of 620,000 small records
slower than before: 0.60, 0.62, 0.70 s against 0.27, 0.31, 0.37 s. Overwriting values in place, copying `public` only during an idle
period, and a fast path for one-byte numbers brought it to 0.24, 0.26, 0.27 s. The three were not measured separately.

## Parallel streams

| Option | Outcome |
| --- | --- |
| One stream for each shard | A server admits 32 streams and a cluster may have 256 shards, so a scan could wait for itself. |
| Windows of steps from any replica | One step may have gigabytes, so read-ahead would need a second snapshot. |
| **One stream for each server, with the shards that it stores** | Each record crosses the network once, with 2 MiB of read-ahead a stream. |

Only the last was built. With fewer shards than servers, stripes of 1,024 agents alternate among a shard's replicas. The client contacts only the
addresses that it was given, since it sends them the token.

## Compression

All streams end at one machine, so parallel servers do not help once its link is full. For `town`, in blocks of 128 KiB on one core:

| Encoding | Bytes a record | Encode, MB/s | Decode, MB/s |
| --- | --- | --- | --- |
| None | 246 | | |
| S2 | 130 | 270 | 734 |
| **Zstandard, fastest level** | 104 | 125 | 735 |

We expected one Zstandard stream to suffice, but it carried 460,000 records/s where a plain one carried 2.3 million. So a server encodes four
frames at once, and no more for all its clients together, which also protects a live run. A day of `daily` takes 57 B a step, and 21 B compressed.
The client asks for compression only off loopback, and only for all agents. No figure on this page is from separate machines.

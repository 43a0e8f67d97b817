# Tuning the replication path

## Where the time goes

Replication alone commits 200,000 to 320,000 separate 300 B entries a second (raft-log.md), and the shard server merges many
records into one entry, so it is not the limit for small records. Its cost is per commit, not per record: a commit of a single
entry takes 0.65 ms and 1.3 ms of CPU over three hosts.

In a follower's profile at 14,000 steps/s (0.3 cores), the store's apply is 29%, the log write 21%, gRPC's reader and decoder 21%,
Go's scheduler 11%, and the protocol itself 6%. So fewer messages gain more than faster protocol code.

## Deferring commit notices

On an idle machine this saves 2% of CPU with 8 workers, and 5% with 1,000 ([peak-rate.md](peak-rate.md)).

After each commit, Raft sends both followers an empty append with the new commit index, and each answers. Under load an append
with entries follows within a millisecond and carries the same index. The leader now holds the empty one until its next message
to that follower, or the next 25 ms tick.

`outstep bench examples/town.yaml --steps 5 --time-scale 0.1 --workers 8 --slots 200`: 296 B records, about 12,500 steps/s, on a
saturated 32-core AMD EPYC machine. Three alternating runs.

| | Server CPU µs per step | Efficiency |
| --- | --- | --- |
| Sent at once | 214, 179, 198 | 0.76, 0.74, 0.79 |
| Deferred | 172, 175, 177 | 0.74, 0.80, 0.78 |

That is 2 to 20% less CPU, and no measurable change in wall time. In the replication benchmark the difference was mostly within the noise.
The price: in an idle shard, a reader that waits on a follower sees the last commit up to 25 ms later. A read barrier does not wait,
because its heartbeat releases the notice.

## Reads flooded a lagging follower

Raft sends a follower that it is probing a full message of entries after each heartbeat response. Every batch of reads causes a
heartbeat. In the simulation, 1,000 reads a second sent over 850 such messages a second, each of up to 512 KiB in production, to a
follower with a stalled disk. The leader now passes a lagging follower's heartbeat response to Raft once per 100 ms, which leaves
10.

## Rebuilding under load

Keeping the log for the whole copy of a checkpoint has no bound: 800 GB at 500 MB/s take 27 minutes, in which 160 MB/s of writes add
256 GB. Instead the receiver copies ever newer checkpoints, and skips the files it has. Each round is shorter by the ratio of write
rate to copy rate, and the log has to cover only the last.

With 8 KiB records on the same saturated machine, a wiped server that was also killed 2 s into its copy was ready after 14.8 s, with
1.7 GB. The run saved 5,100 steps/s meanwhile, against 5,200 to 7,200 in the four 5 s intervals before and 8,500 after. All three servers shared
one disk. That copy was not rate-limited; a learner's [now is](../docs/internals/replication.md#placement).

## Reconnecting sooner: removed

A server called gRPC's `ResetConnectBackoff` when a restarted peer connected, so that the way back would not wait up to 500 ms. The
race detector showed that grpc-go 1.85 iterates a map there without its lock, which can crash the process. That call was removed;
[routing.md](routing.md) has the one state in which it is safe.

# The archive

**Problem.** Losing the cluster lost everything since the last manual backup. A backup copies the whole run, and starts again after a failover.

**Decision.** The leader of shard 0 writes [increments](../docs/internals/archive.md) of every run to a bucket. A reader merges them, and hands them to
the backup writer as if they were a cluster. So the archive has no cut, check or restore of its own. [Sealed segments](sealed-segments.md) lost.

## What an increment holds

| Option | Outcome |
| --- | --- |
| The complete steps only | Not built. The main job takes 20 s a step, so up to 64 steps, or 20 minutes of paid calls, would be missing. |
| Complete steps, and a new copy of the others each time | Not built. With ten open steps, the main job would upload ten times its records. |
| **The records above each agent's archived clock** | Each is stored once. Increments overlap in steps, so a reader merges them and makes the cut. |
| The clocks in each manifest | Not needed. A failover changes the history id of the open steps anyway, so they are repeated. |

`city.yaml` with 4,000 agents and 150 steps took 16.69 MB in the archive, and 16.29 MB as one backup: 1.02 times, in one run without a failover.

The history id that already let an export resume decides which increments are still valid. One rule thus covers failovers, rewinds and rollbacks. A
model of those, with a bucket that fails at any request, fails for each of six planted bugs: no discarded tail, no clipped span, no check of either id,
none of the inputs, and no confirmation after the scan.

A conditional write could have fenced a former leader, but not every S3 server has one. Keys that end with their content's hash need no fence.

The S3 client is minio-go. The Go CDK would have covered directories too, but brings the whole AWS SDK; a directory takes 50 lines on top of the
atomic write that backups use. Neither build time was measured.

## Costs and limits

- The leader of shard 0 scans and uploads every record. With 12.5 KB records at about 3,500 steps/s, my first version decompressed and compressed them
  again, and that server took 390 µs a step. With the workers' frames it took 203. Each is one run on a loaded machine, where 160 is usual without an archive.
- Each increment scans the open steps again. A scan that takes the known clocks, as a resumed feed does, would avoid that.
- Nothing checks an object after it was written, except `restore --check`. A leader notices only a lost newest manifest or a replaced bucket.
- Objects of failed increments and of discarded histories stay.
- A run that is deleted while it is running, or while the archive is unusable, loses its last steps. Refusing that would keep a full disk full.
- A restored run is archived again whole, under its new UID.
- `export` and `verify` restore the whole run first.

## Design of `--retain`, not built

1. **State.** A command on shard 0 records a run's verified manifest and its `offloaded_step`, after the leader has read every object up to that step back.
2. **What stays.** A record at or below that step stays if a later one refers to it: the source of each agent's `private` with its chain, the source
   of its idle period, and the senders of undelivered messages. The state at the offloaded step names exactly those, so the command of each shard can
   derive them, and move them to a bucket of their own with a digest. The steps' buckets are then deleted whole, as by a rewind.
3. **Space.** The rewriting of sparse blob files, which a deleted run already needs, frees the disk.
4. **Reads.** `query` sends a scan below `offloaded_step` to the merge of `archive`, which needs the chain's manifests cached on each server. Resolving a
   first step needs a snapshot, so an increment would add the resolved states of every 256th step. A point read then costs one snapshot and the objects since.
5. **Rewinds** below that step must fetch the state back, and repairs must not count the missing buckets as lost.

Steps 2 and 5 touch digests and repair, and are the risk. `delete --purge` removes `runs/UID/`, since no other run refers to its objects.

A backup still starts again if its own server fails, or if a failover comes before all agents have passed its last step. One that survives those can use the same ids: the client keeps the blocks up to the last complete step whose id is unchanged.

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

## Deletion

A deletion used to wait only for a stopped run and a healthy archive, so it lost the last steps of any other.

| Option | Outcome |
| --- | --- |
| Pause, wait for the archive, and refuse during an outage | Not built. The id stays taken, and scripts fail for as long as the archive does. |
| **Hide the run at once, and drop it after its last increment** | One field in the catalog entry, which also carries `--purge`. |

My first version returned at once. `delete` followed by `restore` then took the state before the last increment, and the restored run hid the complete
one. Both commands now wait. A deleted run may also reach the archive after its successor of the same name, so it takes its deletion's time.

## Rollbacks

After `cluster recover` from a replica at step 9, the leader's next manifest hid a run that the archive had up to step 120. Always following the
cluster is wrong in that disaster. Always keeping the longer history is wrong only if a rolled-back cluster is lost again before it has caught up, so
that is the default.

## What the model found

The services of three servers run against a model of the cluster and a bucket with six kinds of fault, in virtual time. The first 60 seeds passed,
and 8 of 1,500 failed. After a failover, an increment that ended at its size limit voided more of the tail than it replaced, so the archive shrank for a
while. And a former leader's slow write could land after a purge. The archiver has goroutines, so it is not part of the simulation, and a seed
fixes its faults but not every interleaving.

## Costs and limits

`BenchmarkArchive`, one run each, both at once on an overloaded 32-core machine, with one failover in 70 s:

| Record | Archive over one backup | Age of the oldest lost step or input |
| --- | --- | --- |
| 200 B | 1.17 | 15 s |
| 10 KB | 1.00 | 12 s |

- The leader of shard 0 scans and uploads every record. With 12.5 KB records at about 3,500 steps/s, my first version decompressed and compressed them
  again, and that server took 390 µs a step. With the workers' frames it took 203. Each is one run on a loaded machine, where 160 is usual without an archive.
  Reading each object back came later, and doubles the traffic.
- Each increment scans the open steps again. A scan that takes the known clocks, as a resumed feed does, would avoid that.
- After its read-back, only `restore --check` checks an object. One lost object fails the whole restore of its run.
- Objects of failed increments and of discarded histories stay.
- A restored run is archived again whole, under its new UID.
- `export` and `verify` restore the whole run first.
- A restart of all servers resets the archive's age.

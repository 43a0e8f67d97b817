# Kubernetes and Slurm

A StatefulSet counts from 0 and starts each pod once the previous one is ready. Id 0 means "no leader", and `/readyz` needs a quorum.

| Option | Verdict |
| --- | --- |
| Accept `--id 0` and shift ids internally | The API's `leader: 0` would be ambiguous, or its ids would differ from the flags. |
| Derive the id from the host name | A flag and a naming rule for what one manifest field does |
| Report ready while a cluster is being founded | An emptied disk looks the same at first, so a rolling update could stop a second server too early. |
| Probe `/healthz` | The same danger, at every update |
| **`ordinals.start: 1`, `podManagementPolicy: Parallel`, `publishNotReadyAddresses`** | No product change. The real controller (1.34) created pods 1 to 3 with none ready. |

Scaling a StatefulSet down and up again reuses an ordinal, which a cluster refuses for a removed id. Hence servers leave at the low end,
by raising `ordinals.start`.

A Slurm job gets other nodes each time. Data directories on the shared file system would put every replica on one device, and give each
job new addresses. The script uses local disks and carries the run in a backup. It pauses the run instead of draining workers, which
needs no signal to pass through `srun`.

## Updates while a server is not ready

We had assumed that a rolling update waits for every pod. With `Parallel`, the controller's source walks down from the highest ordinal and
waits only for the pods that it has passed. On a 1.34 control plane with server 1 marked not ready, a new image deleted server 3 within 3 s.

| Option | Verdict |
| --- | --- |
| `OrderedReady` | Waits for all pods, but cannot create a cluster, or recreate one whose pods were all deleted. |
| `rollingUpdate.maxUnavailable` | Counts all pods, but only with a feature gate that was off in 1.34. |
| A `preStop` hook that waits for the others | Ends with the grace period. |
| **`OnDelete`, and a script that evicts outdated pods** | The disruption budget decides, atomically with node drains. The cost is a second command. |

With readiness set through the API, the script replaced the unready server first, was refused while that stayed unready or became unready
again, and then replaced the other two in turn.

## Short jobs and lost jobs

`--signal=B:USR1@1800` ended any job of up to 30 minutes at once, and the option takes no fraction. `SLURM_JOB_END_TIME` would miss a raised
limit, so the script asks `squeue`.

A requeued job started from its last backup with the whole remaining budget of that time. Its predecessor's data is on other nodes, and a
backup on SIGTERM would not cover a failed node. A count on the shared file system would be exact only if written before every call. At first
(cb98875) a file marked such a job, and a run with a budget waited for its owner, who had to estimate the loss from a count that lagged by seconds.

Now the script reserves before it spends, as the coordinator does: it records a twentieth of the budget on the shared file system, and then raises the
run's budget by that much. The next job takes the recorded total as spent. A job that dies forfeits at most one part. This version has run only
with substitutes for Slurm's commands.

The script first ran under a real Slurm, 22.05 with four `slurmd` on one machine, at cb98875. The test with substitutes found another
fault: workers and servers were stopped together, and a worker then waited forever for the acknowledgment of its last record.

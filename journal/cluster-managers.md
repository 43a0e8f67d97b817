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

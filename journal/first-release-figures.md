# Measurements of the first release

These are the runs, targets and misses of commit de8214a. [performance.md](../docs/performance.md) has the current figures.

## Method

Figures come from [`outstep bench`](../docs/reference/bench.md) with the [stub model](../docs/reference/stub.md), which compares every record of a run with the
lockstep reference. Lists of numbers are repeated runs; a single number is a single run. Unless stated, there are 3 servers,
1 shard, 20,000 agents and 300 B records, and hedging and prediction are off. Lockstep times are computed without any
overhead, which favors them.

| Setup | Hardware |
| --- | --- |
| Cluster | 8-core AMD EPYC virtual machines: one per server, and 4 to 10 with workers and a stub each. The round trip between them is about 2 ms, and their traffic is tunneled by their own cores. Their speeds differ by up to 2x. |
| One machine | An otherwise idle 32-core AMD EPYC virtual machine that runs every process, with one disk. |

## Wall time

![Wall time of the festival against slots](first-release-wall-time.svg)

`festival`, 600 steps, 12 million calls, on the cluster. No checked run repeated a call.

```sh
outstep bench examples/festival.yaml --workers 1000 --slots 1 --time-scale 0.1
```

| Workers x slots | Time scale | Wall time, s | Efficiency | Over the same rule without overhead | Speedup over pinned / shared lockstep |
| --- | --- | --- | --- | --- | --- |
| 1,000 x 1 | 0.1 | 1,218, 1,208 | 0.982, 0.990 | 1.8%, 1.0% | 1.92 / 1.32 |
| 1,000 x 4 | 0.25 | 917 | 0.918 | 2.3% | 3.07 / 1.96 |
| 1,000 x 20 | 0.25 | 907, 920, 944* | 0.928, 0.914, 0.891 | 1.6%, 3.2%, 5.9% | 1.30 / 1.30 |

Each run had its own machines, and speedups are medians. \* This run was stopped before its records and calls were checked.

With 1,000 slots the bound itself is only 1.95x faster than pinned lockstep. From 4,000 slots on, crowds set the pace: the
rule loses 6% to agents that could have become neighbors but did not, and more slots do not help.

| Other runs on the cluster, at time scale 1 | Result |
| --- | --- |
| 1,000 one-slot workers on 100 machines (99 with 1 core), 4-core servers, `festival` shortened to 45 steps with the plaza full from 18 to 27, leader killed at step 23 | Efficiency 0.990, no repeated call |
| `crowd` (3,000 agents that all see each other), 12 steps, 1,000 x 3 slots | Efficiency 0.940, 0.956. The coordinator's server used 0.9 cores. The bound equals lockstep here, so this is slower than lockstep without overhead. |

### With hedging and prediction

`festival` on the cluster with 100 x 200 slots. These are [opt-in](../docs/guides/speed.md#hedging-and-prediction). The figures **assume that a second attempt
redraws half of the log-latency variance, and that 20% of visible states are unpredictable**. Lockstep and the AI Metropolis
cluster rule both take 8.00 s a step.

| Levers (budget) | Time scale | s/step at time scale 1 | Speedup | Extra calls | `outstep plan` without overhead |
| --- | --- | --- | --- | --- | --- |
| Hedging (0.17) and prediction (0.08) | 0.5 | 2.46, 2.43 | **3.25, 3.30** | 24.7%, 24.8% | 2.36 |
| Hedging (0.25) | 0.5 | 2.79 | 2.87 | 25.0% | 2.72 |
| Prediction (0.25), with no redraw | 0.25 | 4.46 | 1.79 | 9.6% | 4.35 |
| Lockstep (`max_skew: 1`) with hedging (0.25), 400 steps | 0.25 | 7.90 | 1.01 | 24.7% | 7.32 |

## Highest rates

The model answers at once (`examples/town.yaml --time-scale 0`). The `baseline` column is the first complete version, timed
alternately with the current one.

| Setup | Slots | Saved steps/s | `baseline` |
| --- | --- | --- | --- |
| One machine, 80 steps | 2,048 | 92,400, 97,800, 102,900 | 69,800, 68,700, 73,000 |
| Cluster, 120 steps | 8,192 | 144,600, 143,400, 139,400 | 108,100, 111,600, 113,700 |
| Cluster, 1,000,000 agents, 8 steps, 6 shards on 6 servers | 20,480 | 116,200, 112,200, 110,800 | |

With 100,000 agents and 8 KiB records that change at every step, on the cluster (`--agents 100000 --record-bytes 8192`):

| Servers | Shards | Steps | Slots | Saved steps/s | Largest server, GiB |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 6 | 4,096 | 10,400, 11,500, 12,500 | 1.8 |
| 3 | 3 | 12 | 4,096 | 13,200, 13,900, 14,200 | 2.1 |
| 6 | 6 | 12 | 5,120 | 24,200, 23,100 | 2.0 |
| 12 | 12 | 12 | 10,240 | 37,700, 55,100, 44,200 | 1.7 |

By medians, 12 servers are 3.2x as fast as 3; their worst run is 2.7x. A shard's agents never move, so the slowest shard
ends the run.

## The whole job

`examples/full.yaml --time-scale 0 --record-bytes 200`: 10^8 records, 10,240 slots, on the cluster. In each run two leaders
and two workers of 1,024 slots were killed, and one replica was rebuilt from an empty disk.

| | First run | Second run |
| --- | --- | --- |
| Records equal to lockstep | All | All |
| Wall time | 716 s | 798 s |
| Steps/s in the first and last tenth | 157,300, 125,700 | 116,200, 130,100 |
| Repeated calls | 823 | 504 |
| Peak memory of a server | 772 MiB | 765 MiB |
| Rebuild while the run went on | 7.3 GiB in 132 s, from step 3,800 | 6.5 GiB in 123 s, from step 3,400 |
| Restart of all servers at full size (8.1 GiB each), until a snapshot is served | 0.8 s | |

The first run ended 20% slower than it began, for a reason that was not recorded. The second did not; its rate rose and
fell with the CPU time that the host took from the leader (1% to 10%).

## Latency and reads

On one machine, with `--read-latency`, and for the last column `--dispatch-latency --workers 14 --slots 1500 --time-scale 0.25 --steps 35`.

| | At the highest rate | At 14,400 steps/s on average |
| --- | --- | --- |
| Last blocking response to dependent call, p50, ms | | 5.8, 6.7, 5.2 |
| The same, p99 | | 27, 20, 15 |
| Point read, p50, ms | 2.9, 2.5, 2.3 | 1.3, 1.3, 1.3 |
| Point read, p99 | 12.5, 11.2, 10.6 | 4.6, 4.6, 3.8 |
| Snapshot of 20,000 agents, slowest, ms | 46, 50, 59 | 64, 44, 32 |
| Export afterwards, million records/s | 2.1, 2.2, 2.1 | 2.6, 2.3, 2.6 |
| Verify afterwards, million records/s | 1.6, 1.7, 1.8 | 1.4, 1.3, 1.1 |

As whole commands with `--data-dir`, which first starts three servers, 3,020,000 records on one 8-core machine took 1.8 to
2.1 s to export as JSONL, 6.0 to 7.3 s as Parquet, and 2.9 to 3.4 s to verify. Across the cluster's network, export ran at
120,000 to 990,000 small records/s, and at 45 to 180 MB/s for large ones.

The scoreboard alone, in µs a step with its neighbor list (`go test -run '^$' -bench Step -cpu 2 -count 3 ./internal/schedule/scoreboard`
on an 8-core machine):

| Sparse | Plaza | Skew 64 | Skew 64, speed = radius | 1,000,000 agents | 3,000 neighbors | Nearest 8 of 3,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 2.2 to 2.7 | 2.0 to 2.3 | 1.7 to 2.0 | 2.2 to 3.1 | 4.1 to 6.6 | 21 to 22 | 6.6 to 7.2 |

## Roofline of a saved step

Costs of one small record at saturation, and the rate that each allows on an 8-core server. CPU times are from the cluster.
Counts are from `/proc/PID/io` and `/metrics` over 713,000 steps of an `outstep run` with 1,024 slots.

| Resource | Cost per step | Allows, steps/s |
| --- | --- | --- |
| **The coordinator's scheduling goroutine** | 7 to 9 µs | **110,000 to 145,000** |
| Leader's CPU, in all | 25 µs | 320,000 |
| Follower's CPU | 9 µs | 890,000 |
| Leader's read and write system calls | 0.19 | Included in CPU |
| Log syncs | 1 per 150 steps | No limit: batches grow with the rate |
| Disk writes of each replica | 450 B | 470,000 at the measured 213 MB/s |
| Leader's sockets | 460 B in, about 1,230 B out | 1,000,000 at 10 Gbit/s |
| Worker's CPU | 110 µs | 9,000 for each core |

The main job needs 1,000 to 20,000 steps/s. At such rates batches are small, and the three servers together spend 260 to 360 µs
on a step. An 8 KiB step costs them about 800 µs, which shards divide.

## Targets that are missed

| Target | Measured | Limit |
| --- | --- | --- |
| Dependent call within 3 ms at p50 and 15 ms at p99 | 5 to 7 ms, 15 to 27 ms | A step must be saved first. Commit, apply and feed took 2.7 ms at the median, with three replicas on one disk. |
| 200,000 steps/s with 1,000,000 agents | 112,000, with up to 2.4 GiB on the coordinator's server | One goroutine schedules all shards. |
| Scoreboard within 3 µs at 1,000,000 agents | 4.1 to 6.6 µs | Cache misses |
| Point read within 10 ms at p99 under full load | 10.6 to 12.5 ms | Each read resolves the run's name with a quorum check, which waits behind replication. |
| Parquet export at 500,000 records/s | 410,000 to 500,000 | The command and three servers shared 8 cores. |
| Within 3% of the rule without overhead, at 20,000 slots | 1.6% to 5.9% | Every step on the critical path waits for a commit and two network hops. The misses were on the machines that also exported slowest. |
| `outstep plan` within 5% | Real runs took up to 4.3% longer, except for that 5.9% and for hedged lockstep, 7.9% | The plan does not model CPU time, and a barrier starts 20,000 calls at once. |
| An open dashboard costs under 1% | 0.0% to 0.3% in five pairs of runs, and 1.1% in one | Measured on an overloaded machine ([method](dashboard.md)) |

## Measured recovery

Each figure is from one run with every process and proxy on one AMD EPYC virtual machine (8 cores unless stated), and every run passed the fault
harness's checks. Unless stated, the load is 2,000 agents, 22 workers of 100 slots, calls of about 100 ms and values of about 50 B, a few of 1.5 KB. That gives
2,600 to 6,600 steps/s, and bursts that saturate the machine.

```sh
go test ./test/faults -run '^$' -benchtime 1x -timeout 0 -bench Recovery   # or FullLoad, SlowDisk, Rebuild, StragglerMemory, Backpressure
```

Median / worst of 21 faults, in ms. After a leader fault, the time ends when every shard has served a record that was computed after
the fault. After a worker fault, it ends when the last of the worker's steps reaches the model again.

| Fault | Workload | 1 shard on 3 | 3 on 3 | 6 on 6 | Target |
| --- | --- | --- | --- | --- | --- |
| Leader crashes | plaza | 129 / 201 | 148 / 210 | 175 / 263 | 1,000 |
| | straggler | 132 / 171 | 168 / 241 | 289 / 381 | 1,000 |
| Leader is silent | plaza | 1,074 / 1,113 | 1,080 / 1,132 | 1,121 / 1,190 | 2,000 |
| | straggler | 1,078 / 1,117 | 1,081 / 1,104 | 1,104 / 1,185 | 2,000 |
| Worker crashes | plaza | 79 / **169** | **109 / 177** | **117 / 193** | 100 |
| | straggler | 59 / **112** | 92 / **175** | **100 / 149** | 100 |
| Worker crashes, on a shared 32-core machine (load average about 60) | plaza | 44 / 63 | 48 / 82 | 50 / 76 | 100 |
| | straggler | 46 / 65 | 49 / 74 | 63 / **131** | 100 |
| Worker crashes, `-agent-count 500` (25 slots each) | plaza | 33 / 36 | 38 / 49 | 38 / 47 | 100 |
| | straggler | 37 / 41 | 37 / 42 | 39 / 43 | 100 |
| Worker is silent | plaza | 2,162 / 2,294 | 2,152 / 2,271 | 2,115 / 2,280 | 3,000 |
| | straggler | 2,104 / 2,198 | 2,052 / 2,243 | 2,120 / 2,281 | 3,000 |

Bold figures miss the target. Faults are injected during a burst, in which repeated calls compete for CPU time with all others; at a
quarter of the load the target is met. The 252 leader faults repeated no call. A worker fault also lost up to 17 responses that the
model had sent before the fault, and a median of 0 or 1.

| Condition | Result |
| --- | --- |
| One minute with a zero-latency model and two busy processes per core | No election and no repeated call, in each topology |
| 300 ms per fsync on the leader | 87% to 96% of the healthy rate in the first 10 s, then 98% to 102% |
| The same on a follower | 97% to 105% |
| Rebuilding an empty disk after 500,000 records of 2 KiB (25 ms calls) | 22 s, 8 s and 5 s in the three topologies, at 102%, 91% and 94% of the healthy rate |

Memory of the largest server, in MiB. The live heap is taken after a forced collection and includes a constant, untouched
allocation of 256 MiB. Resident memory also holds the record store's caches.

| Condition | Live heap | Resident |
| --- | --- | --- |
| 1,000 agents at skew 64 (1 ms calls, 300 B outputs), at steps 450, 1,450, 2,950, 3,950 and 4,950 | 283, 278, 279, 280, 272 | 627, 800, 886, 926, 935 |
| No fault: first sample, then the highest of three more, 10 s apart | 273, 275 | 343, 381 |
| Likewise with 600 readers that read nothing | 273, 313 | 347, 515 |
| A stuck worker | 271, 275 | 345, 383 |
| 429 for every call | 275, 272 | 346, 286 |
| 1,000 one-slot workers that reconnect after each of three leader crashes (500 ms calls) | 334, 347 | 362, 448 |

# Sending the inputs of a crowd

## Problem

With 3,000 agents that all see each other, one world step has 9 million neighbor entries, and all its calls become ready at the same
instant. Sent whole (commit 2ec9277), they are 640 MB from one coordinator: 5 s of a 1 Gbit/s link, in a step of about 8 s.

## Options

- **One shared block per step**, encoded once for all workers. Not built: it works only where neighbor sets are identical, and in a
  plaza they merely overlap.
- **A table in each worker** (commit 9d4a5fd, chosen). An input names an entry in 2 bytes, and adds only a move or a new public value.
  The first plan was to run the same eviction policy on both sides. Letting the encoder name the entry is simpler, and cannot diverge.
  The coordinator keeps 16 bytes per entry and no values: 128 KiB for each session that has seen a crowd.

## Codec alone

`go test ./internal/rpc/inputcodec -run '^$' -bench . -benchtime 1x -count 3`, on a busy 32-core AMD EPYC virtual machine. Tasks go to random
sessions: 1,000 sessions stand for 1-slot workers, and 150 for 3,000 slots in 20-slot workers. `festival` is steps 240 to 279 and `crowd` steps
1 to 10, both from empty tables. Cells are bytes per task, and the range of microseconds to encode and marshal it.

| Variant | festival, 1,000 | festival, 150 | crowd, 1,000 | crowd, 150 |
| --- | --- | --- | --- | --- |
| Whole | 2,317; 3.5-3.9 | 2,317; 3.2-3.7 | 213,383; 110-119 | 213,383; 104-144 |
| **Table** | 1,350; 4.3-5.5 | 674; 2.8-3.4 | 22,674; 32-38 | 8,596; 25-28 |
| Table, prefetched | 1,350; 3.1-3.5 | 674; 2.3-2.6 | 22,674; 44-46 | 8,596; 32-38 |
| The same, also below 64 neighbors | 1,345; 3.4-3.8 | 654; 2.4-2.8 | 22,674; 39-46 | 8,596; 26-39 |

Wrong guess: that fewer bytes mean less CPU. With 1,000 sessions the plain table was slower than whole inputs in `festival`, because the
tables total 128 MiB and each lookup missed the CPU cache. A branch-free pass that loads the entries first lets the misses overlap. It costs
a fifth more in `crowd` and saves a third in `festival`, which is the main job. Inputs below 64 neighbors gain nothing, so they bypass the table.

The prefetching pass was later removed (commit de8214a has it), because "a third" was a third of very little. Three runs of the codec
benchmark with and without it, side by side on a loaded machine, in microseconds per task:

| | festival, 1,000 | festival, 150 | crowd, 1,000 | crowd, 150 |
| --- | --- | --- | --- | --- |
| With | 5.2-6.0 | 3.9-4.4 | 67-81 | 49-56 |
| Without | 6.6-7.5 | 4.9-5.4 | 66-71 | 41-43 |

On that machine the coordinator's process used 158 µs a step in the first 10 steps of `festival` with 150 x 20 slots (one run). So the pass
saves under 1% of one server's CPU, off the scheduling loop, and costs more than that in a crowd.

## Real cluster

`outstep bench examples/crowd.yaml --time-scale 1`, all processes on one machine, so bandwidth is free. Every record equaled lockstep.
The 8-core rows are three alternating runs each, and the 32-core row is one run each. CPU includes heartbeats and process start, which are a large share at 300 steps/s.

| Setup | Inputs | Steps/s | Servers' CPU, ms/step | Workers' CPU, ms/step | Largest server, MiB |
| --- | --- | --- | --- | --- | --- |
| 150 x 20 slots, 4 steps, 8 cores | whole | 283-290 | 4.0-4.2 | 5.6-6.1 | 705-798 |
| | table | 313-316 | 3.0-3.1 | 4.1-4.2 | 310-317 |
| 1,000 x 1 slot, 3 steps, 8 cores | whole | 242-252 | 4.7-5.3 | 11.5-12.9 | 644-750 |
| | table | 226-267 | 4.7-5.5 | 9.5-14.1 | 615-634 |
| 1,000 x 1 slot, 4 steps, 32 cores | whole | 304 | 5.1 | 7.7 | 578 |
| | table | 296 | 5.0 | 7.1 | 684 |

On loopback the table gains 9% with 20-slot workers and nothing with 1-slot workers. Its purpose is the coordinator's egress: 68 MB or
26 MB per world step instead of 640 MB. `festival` was compared only in the codec benchmark.

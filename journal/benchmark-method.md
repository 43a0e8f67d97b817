# How the benchmark measures

## Problem

A speedup means little if the baseline is weak, the records are wrong, or the observer slows the run. The benchmark must also handle 10^8
records. All figures below come from one 32-core machine at a load average of 100 to 500.

## Computed baselines, checked against a real run

Running both lockstep variants would more than triple the cost of a benchmark, and would charge them with our own overhead. They are
computed from the stub's nominal latencies instead. The check is `town.yaml` with `--max-skew 1` on 1,000 slots, three runs each:

| Time scale, steps | Computed shared lockstep | Measured |
| --- | --- | --- |
| 1, 3 steps | 79.94 s | 80.55, 80.81, 80.14 s |
| 0.25, 8 steps | 52.73 s | 56.53, 59.87, 57.55 s |

At real latency the computation is within 1.1%. At four times the call rate the overloaded machine added 7 to 14%. The computed time was
the lower one in every run, so it does not inflate a speedup. A unit test also requires the event simulation of the cluster rule at
`max_skew: 1` to equal the shared-queue formula exactly.

## Checking every record in bounded memory

Each saved record is compared with the town's response to the lockstep input that is built from the saved step before it, and step 0 with the
scenario. By induction this equals a comparison with a separate lockstep run, and it is the code of `outstep verify --rerun`. Three steps were
in memory, one being read while two were compared on all cores; [verification.md](verification.md) has the design that replaced this.
Without a cluster and without the model, the verifier handles 1.07
million records/s for `town` and 0.88 million for `plaza` on 8 cores (`BenchmarkVerifier`, load average 5).

The verifier still shares the request encoder and the distance function with the product. `test/replay` shares nothing: its model service
compares every request with a pairwise scan. With the scoreboard's `max_speed` lowered by 1, all three of its default cases fail.
It also passed on two recorded traces, each with both metrics and with `max_neighbors: 3`:

| Trace | Calls per run | Radius | Mean neighbors, Euclidean | Largest skew |
| --- | --- | --- | --- | --- |
| 25 language-model agents, from the GenerativeAgentsCN project | 180,000 | 16 tiles | 2.5 | 33 |
| 415 pedestrians, from Lerner, Chrysanthou and Lischinski's "Crowds by Example", standing still while out of view | 183,845 | 206 cm | 43.8 | 6 |

## A wrong guess: that polling is free

The first version polled the run's status every 25 ms. With 20,000 released agents one status took 4.4 ms of CPU on the coordinator's server,
so the observer used about 15% of a core there. The interval now follows the estimated time left: up to 1 s, and 25 ms only at the start and end.
The `baseline` commit's own `outstep bench` still polls every 25 ms.

## Dispatch latency

The time from the last blocking response to the dependent call is measured at the stub, so it includes workers, replication and both HTTP
transfers, and needs no instrumentation in the product. Which response was the last to block is found afterwards, by replaying the responses
in time order through a scoreboard. The log takes about 50 bytes per call, so it is optional and covers the first 2 million calls.

Read latency is optional because it adds load. It has one request outstanding, so a stall counts as one slow sample; the report includes the maximum.

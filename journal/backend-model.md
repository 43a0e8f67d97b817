# Modeling the backend

## Problem

On the stub, 1,000 slots were 98% efficient, because the stub has unlimited capacity and no cache. A real server has neither property,
so no benchmark or plan could show an overloaded server, or the gain of an order that keeps a cache warm.

## One model, two clocks

`internal/analysis/backend` takes the time as an argument. The stub calls it under one mutex and one timer for each endpoint, and the
planner calls it from its event loop. A semaphore and sleeps in the stub would have been shorter, but the planner would have needed a second
implementation, and every late wake-up would have cost capacity that a benchmark then blames on the scheduler. Here a late timer only
delays responses: queued calls start at their exact model times.

When latency grows with concurrency, every arrival changes every call's finish time. All calls of an endpoint have the same speed, however,
so one integral of that speed orders them in a heap, and an event costs O(log n) with 4,000 open calls. A queue, batching, a slowdown and a
hang (speed 0) are all cases of it.

Without `model.stub.backend`, the stub bypasses the model, so its calls share no lock and earlier figures stay comparable. The planner has no
bypass. The settings belong to the stub process and not to the `Outstep-Stub` header, so they change no input digest.

Each endpoint has its own port instead of a path, because connection pools and error messages distinguish servers by host and port.

## Does it reproduce the collapse?

These are the files of `examples/backend/` at commit dab6a4f, before admission control, one run each. The cluster ran on a machine with a
load average of 25 to 70, and was stopped after the stated time.

| Scenario | Attainable | Planner | Real cluster |
| --- | --- | --- | --- |
| `share`, 4,000 slots | 32/s | Pauses after 11 minutes of timeouts | 2.1/s over 480 s; 32,968 calls for 1,024 steps |
| `queue`, 4,000 slots | 32/s | The same | 4.2/s over 480 s; 23,895 calls for 2,031 steps |
| `call-limit`, 4,000 slots | 200/s | 11/s over the whole run; 82 rejections a call | 79/s over the first 90 s; 14 rejections a call |
| `token-limit` | 200/s | 184/s; 3.6 rejections a call | not run |
| `concurrency-limit` | 200/s | 138/s; 9.5 rejections a call | not run |
| `retry-after`, 8 slots | 4/s | 490 rejections in each 10 s | 1,230 in each 10 s, over 60 s |
| `hung-endpoint`, 60 workers | 60/s | 12/s | 5.3/s over 300 s |
| `slow-endpoint`, 60 workers | 60/s | 28/s | not run |

Both show each collapse, but these runs do not establish the planner's accuracy: the cluster's cover only the start of a run.
One whole run was compared: 12 steps of `quickstart` at time scale 0.1 on 40 slots, with a queue, a cache and a capacity that halves for
10 s. It took 29.17 s, and the plan 29.1 s.

## Baselines

A lockstep that suffers rejections or timeouts would flatter outstep, so a baseline takes the larger of its time on an unlimited service
and the time that the capacity requires. Capacity is the best division of the slots among the endpoints, and a property test compares it
with a simulation of every division.

The best lockstep under a cache needs no simulation either. An agent has one call in a step, so only the K agents that are cached at the
barrier can hit, and a sweep that reverses gets all K. The baseline grants exactly that, as if affinity were perfect; a test finds a simulated
sweep with static affinity at most 3% slower. For the first 100 steps of `cache-5000` on 1,000 slots it takes 39m9s, against 44m26s in a
fixed direction, and 33m18s for lowest step first, which has no hits.

Under a cache the lower bound is loose: it lets every call but an agent's first hit, which no order achieves in a connected town.

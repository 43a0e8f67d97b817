# A model of a GPU server, and the best lockstep

**The model is a roofline estimate for an 8B model on an H200. It was not measured on a GPU.** Unless stated, all figures are in
virtual time, which is deterministic.

Outputs [no longer end at 512 tokens](gpu-order.md#a-short-trial-and-outputs-without-a-limit), as they did for these figures.

## The problem

The [first backend model](backend-model.md) has a fixed concurrency, and a cache of a fixed number of agents. On vLLM or SGLang, a small
batch wastes most of the memory bandwidth, and a large one takes its KV memory from the cached prefixes. Admission control has to find
the concurrency between those, and no model of ours had that trade-off.

## The model

    iteration = 5 ms + 23 µs * max(0, tokens - 128) + 2 µs * decoding sequences + 33 ns * KV tokens read
                + 1.3 ns * prefill query-key pairs

The formula, the limits (2,048 tokens, 256 sequences, a pool of 900,000) and the mean sizes leave these choices:

- Blocks have 16 tokens. A prefix is evicted from its end, so it can hit in part. The blocks of a call's changing tokens and output stay
  in the pool until LRU reaches them, because a server cannot know that nobody will read them.
- A call allocates its output's blocks when it starts, and waits if they do not fit. vLLM preempts instead. Outputs are 2% of the tokens,
  and 256 mean calls fill 73% of the pool, so this matters only in a smaller pool.
- Prefix lengths have a linearly rising density from 824 to 2,904, which gives prompts of 1,000 to 3,400 and about 2,500 on average.
- An output has the normal deviate of the stub's latency, so redraws and persistently slow agents carry over. It ends at 512 tokens.

Between an arrival and a response, iterations differ only by one KV token for each sequence, so their sum is an arithmetic series. A call
costs about 0.7 µs of CPU time (`BenchmarkGPUCall`, on a loaded machine). A reference that visits every token and block gives equal
response times, to the nanosecond, and equal cached counts on 300 random scripts with small pools, duplicates and abandoned calls.

## `festival`, in seconds a step

The figures in parentheses are from the separate simulation that motivated the design. Ours use the dispatcher of f9bf992 and the model of 582eabf.

| GPUs | Best lockstep | 256 slots, the default for a real service | 4,000 slots | Lower bound (every call hits) | Unlimited pool: outstep, lockstep |
| --- | --- | --- | --- | --- | --- |
| 8 | 148.2 (150.7) | 52.4 (51.4) | 58.1 (58.1) | 26.4 (27.9) | 34.2, 28.9 |
| 12 | 92.7 (95.1) | 39.7 (39.9) | 40.9 (40.1) | 17.6 (18.6) | 20.7, 20.1 |
| 32 | 24.0 (25.8) | 26.9 (27.1) | 16.0 (15.5) | 6.6 (7.0) | 9.6, 9.1 |

```sh
outstep plan examples/backend/gpu.yaml --gpus 8,12,32 --slots 256,4000 --json   # 17.6 CPU minutes
outstep plan examples/backend/gpu.yaml --gpus 8,12,32 --slots 8000 \
  --set model.stub.backend.gpu.pool_tokens=1000000000                           # 13.6 CPU minutes
```

The bound assumes full batches, and that only an agent's first call misses. The model cannot force hits: with an unlimited pool, an agent
still misses once on each endpoint that it visits. There **this dispatcher loses to lockstep**, as its 256 slots do on 32 GPUs.

One run of real processes (20 steps, 12 endpoints, 4,000 slots, time scale 0.1, a loaded machine, outputs up to 4,096) took 90.8 s, against
101.0 s in virtual time. The probable cause is the admission controller of that time, which was chaotic in short runs:
a call overhead of 9,999 instead of 10,000 µs changed a similar plan by 12%. With `calls_per_endpoint: 64`, a real run of 3,000 agents on 3 GPUs
for 32 steps took 493 s after dividing by its time scale of 0.2, and its plan 498 s.

## The best lockstep on GPUs

It is simulated on the same model without overhead, and knows which prefixes are cached. It chooses among 48 policies: six concurrencies,
pinned agents or one queue of misses, cached agents first or last, and slow agents first or not. All run 18 sampled steps, the best eight run 72,
and the best two run all. A test compares that search with an exhaustive one. In the table, the winners share the queue and start cached
agents first, with 288 calls for each endpoint, or 128 on 32 GPUs.

The first version was too weak: 156.1, 101.1 and 31.3 s. Its winner was "slow agents first", in a town where that is a random order, which
showed that the other order had a defect. These are the first 60 steps on 32 GPUs with 192 calls each:

| Longest output | Cached agents in LRU order | In random order |
| --- | --- | --- |
| 4,096 | 35.2 | 30.9 |
| 1,024 | 32.8 | 28.3 |
| 512 | 30.9 | 26.5 |

- We had guessed that in LRU order no call evicts a prefix that is still needed. But the oldest prefix is partly evicted. Completing it evicts as
  much of the next, and so on through the queue. Deferring the oldest 1, 2, 4, 6 or 12 agents gives 23.9, 23.8, 24.0, 24.1 or 24.4 s. We defer 2.
- The longest of 20,000 outputs delays each barrier. The limit of 512 departs from a pure lognormal, and **helps both sides**. Without
  it and with a timeout of 10 minutes, [today's defaults](gpu-order.md) take 45.6 s instead of 42.5 on 8 GPUs, and 10.4 instead of 9.5 on 32. Their
  speedups are then 3.32x instead of 3.49x, and 2.79x instead of 2.53x. We keep it because real calls have a `max_tokens`.
  With 4,096, an unlimited pool and 20,000 slots, one simulated run also paused after 11 attempts, the last of which timed out.

## The best lockstep on other backends

A lockstep knows which calls will hit, and how long each agent's earlier calls took. `LongestFirstLockstep` starts misses before hits,
and slow agents first within each group. It keeps all hits of the reversing lockstep, which a real one could do only in part, by sending misses
to other endpoints. The best lockstep is the fastest of the four forms. With 1,000 slots:

| Town | Earlier baseline, s | Best lockstep, s | Speedup of the published run |
| --- | --- | --- | --- |
| `cache-5000` | 14,089 | 13,050 | 2.51x, was 2.72x |
| `cache-2500` | 15,058 | 14,538 | 1.98x, was 2.05x |
| `daily`, 288 steps | 2,154 | 2,020 | 1.93x, was 2.06x |
| `festival` | 16,021 | 16,021 | unchanged |

The estimate is a decaying mean of an agent's log latencies. A decay of 0.5, 0.65, 0.8, 0.9 or 0.99 for each step gives `daily`
2,023, 2,020, 2,025, 2,040 or 2,093 s. We had guessed 0.9, with which the `festival` row was computed, and use 0.65.

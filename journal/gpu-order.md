# Order and concurrency on GPUs

All figures are seconds a step in virtual time, on the [GPU model](gpu-model.md), which **was not measured on a GPU**. `town` has 64 steps
unless stated. `crowd` is `festival` for 96 steps with its gathering at step 64. Both run on 8 GPUs unless stated. Experiments used a test
harness around the planner with temporary switches, which are not in the history.

## The problem

`festival` took 52.4, 39.7 and 26.9 s on 8, 12 and 32 GPUs, against bounds of 26.4, 17.6 and 6.6. A hit costs about 11 ms of GPU time, and a
miss 55 ms more, so each point of misses costs 4%.

## Result

| `festival` | 8 GPUs | 12 | 32 |
| --- | --- | --- | --- |
| **Defaults (04ab277)** | **42.5** | **26.9** | **9.47** |
| Blocks of 32, fixed calls (8ff3cb6) | 40: 45.4, 48: 44.3, 56: 44.3 | 48: 27.8, 56: 27.9, 64: 28.6 | 56: 9.27, 72: 10.9 |
| Blocks of 16, fixed calls | 56: 46.3 | 48: 29.7 | 56: 10.1 |
| The earlier order, 64 calls | 46.9 | 30.2 | 11.4 |
| Defaults, without `cached_tokens` | 43.0 | | |
| Unlimited pool: defaults, before, best lockstep | 27.0, 34.2, 28.9 | 18.5, 20.7, 20.1 | 8.33, 9.6, 9.1 |

On 20 GPUs the defaults take 15.5. `cache-5000` went from 8.46 to 8.30, and `cache-2500` from 12.08 to 12.28. The plain stub did not
change on `daily` and `plaza` with 1,000 slots.

| Other towns, each with a gathering except `daily` | Defaults | Fixed calls |
| --- | --- | --- |
| Never tuned on: 6,000 sparse agents, 6 pools of 450,000 | 22.8 | 24: 24.5, 36: 23.5, 52: 27.2 |
| The same, 2 pools of 1,600,000 | 50.8 | 64: 51.4, 96: 51.1, 128: 53.6 |
| 8,000 dense agents, 5 pools of 600,000 (8ff3cb6) | 42.0 | 24: 43.5, 32: 42.4, 44: 47.6 |
| The same, 3 pools of 2,400,000 (8ff3cb6) | 49.1 | 72: 46.6, 96: 45.4, 128: 46.8 |
| `daily`, 576 steps, 4 GPUs | 20.7 | 32: 19.9, 48: 21.6, 64: 23.6 |

The fourth row led to 04ab277, which gained 5% on 192 steps of that town and 2% on `daily`.

## Depth

| `town`, calls for each GPU | 40 | 56 | 72 | 96 |
| --- | --- | --- | --- | --- |
| Blocks of 16 | 43.9 | 40.6 | 40.5 | 49.3 |
| Blocks of 32 | 40.6 | 37.7 | 39.1 | 51.2 |

Blocks of 48 lose 1% and blocks of 64 lose 5%, so the only limit is now half of `max_skew`. Snapshots lag twice as far as before.
On 32 GPUs the depth used to alternate between 5 and 18: agents that waited inside a block counted as cold, although they still hit.
Assuming that the last block idles 10% of the slots, not 25%, gains 4% to 6% on short runs with 32 GPUs, and 3% with a fixed-size cache.

## Concurrency

Goodput trials gave 44 to 48 on `town`, where a fixed limit gives 38. Each further call admits about four agents, which all miss once, and
a crowd changes goodput by more than any trial does. A fixed limit is not the optimum either, because a crowd needs half the calls.

| Rule | `crowd` | `town` |
| --- | --- | --- |
| The best fixed limit | 51.5 | 37.7 |
| 128 calls, scaled by 0.1 + 0.9 / (1 + evicted share / 2%) | 47.2 | 38.0 |
| A similar scale, with goodput trials in place of the constant 128 | 55 to 61 | 44 to 49 |
| A target slowdown, from mean latencies | 49 to 72 | 40 to 45 |
| **A target slowdown, from the time for each output token** | **47.6** | **37.9** |

The last rule has no constant in units of calls. On `town` it chooses about 28, 66 and 250 calls for pools of 300,000, 900,000 and unlimited
tokens. Its constants were tuned, not derived. Limiting only the starts of cold agents gained under 1% over the best fixed limit.

**Limit: the start-up.** Before the cache is found, the window can exceed the pool, so that every call misses. For 2,000 agents on 2 GPUs
that costs the time of 12 steps, and of 35 with pools of 400,000. Probing earlier, or taking any cached token as proof of a cache, did not
reliably help. Of the backend generator's first 110 short runs, three lose more than 5 points to the trials that this rule replaces.

## Crowds

No order of the crowd helped. With 56 calls, `crowd` takes 52.5 with the crowd first, 53.2 with it last, 52.9 from its center outward or
inward, and 52.5 in strips. On `plaza`, LRU, the curve or the lowest step in place of MRU lose 3% to 8%.
**Wrong guess:** deferring evicted agents to a later pass of the curve, as diamond tiling would, takes 67 to 101 instead of 53.5.

## Affinity

A cold step used to take any open endpoint, so a fleet that cached the whole town kept missing. Letting it wait in the list of the warm
steps fixes that, but takes 44.9 instead of 24.4 on 12 ordinary GPUs: it then overtakes warm steps and enlarges the working set. So cold steps have
their own list, of lower priority. Agents that have had no call for 48 latencies join it, for the same reason. Without that, a block never
recovers from a window that was too large: 29 instead of 19 in a small town. Reordering those agents along the curve did nothing.

An endpoint that is still busy no longer takes another's agent. With unlimited pools on 32 GPUs, `town` takes 7.9 instead of 9.7.

## A server that does not report its cache

When every call misses, a warm call is at most 2% faster than a cold one, since both wait for the same iterations. Pairs found the cache
late or never, even with a window of 4,096, and `town` took 164. A trial now compares the throughput of a block of 2 steps with that of the next step.
The block is first, so that a start-up or faster later steps cannot look like a cache. A loss of capacity during the trial still can.

## The false gain of large runs

It had three causes, and a special case for 100,000 agents hid them. The test was repeated with a constant threshold, which fails in 3 of 20 runs of
100,000 pairs; the threshold now grows. The gain was relative to the model's latency, however small a part of the slot time that was.
And within a block each batch starts its warm calls first, so a false block sustained itself, with a gain of 0.1 in one test.
Three real runs of 120,000 agents at time scale 0 now begin no block.

## A short trial, and outputs without a limit

The figures above have outputs of at most 512 tokens. The limit is now 4,096, which truncates one in two million. With a timeout of 60 s, those runs
pause even under a fixed limit, so modeled GPUs default to 10 minutes.

The trial above cost several steps of the whole town. The generator's oracle paid that too, which hid it: on GPUs without usage, the controller had 119% of the
oracle, but 58% of an oracle with blocks forced on. A trial now measures two latencies, starts a full block, and keeps it if throughput rises by 40%.

**That trial (a090d99) is withdrawn.** With it, eleven cases of the fault matrix failed, seven of them in the town with a straggler. Several had
not advanced their lowest step for 20 s while other agents were about 32 steps ahead. Probably the recovery after a fault looks like a cache's gain.

These figures combine that trial with a draft of [the third controller](admission-control.md) and its `batchLimit`.

| `festival` | 8 GPUs | 12 | 32 | 8, without usage |
| --- | --- | --- | --- | --- |
| Defaults | 44.02 | 28.03 | 10.18 | 52.85 |
| 48 calls for each GPU | 45.65 | 29.05 | 9.97 | |
| Speedup over the best lockstep | 3.43 | 3.43 | 2.84 | |

The 160 caches and GPUs among the tuning seeds 0 to 879, as the median and the worst share:

| | Cache | Without usage | GPU | Without usage |
| --- | --- | --- | --- | --- |
| Before | 90%, 32% | 86%, 56% | 81%, 9% | 119%, 53% |
| After, against the same oracle | 95%, 81% | 91%, 46% | 88%, 65% | 171%, 82% |
| After, against an oracle with the new trial | 95%, 81% | 91%, 46% | 88%, 65% | 85%, 58% |

The first fifth of a phase, which the oracle partly omits, costs about 3 to 8 points of that phase. The steady state is at about 88% to 96%.

- **Blocks always on** gave medians of 90%, 91%, 77% and 160% under the old controller, so late detection explains only the columns without usage.
  Trials at unsaturated servers made snapshots lag without a cache, and took faster later steps for one.
- No one of 14 constants of the window changed a mean by more than 3 points in 61 random combinations.
- These gained nothing: measuring only warm calls, delaying the first probe, ignoring rounds with little demand, and waiting 6 latencies for an endpoint.
- A trial compares rounds by the clock, so a burst in its reference can hide a cache, and capacity that rises meanwhile can look like one.

## A short lookahead

A block was limited to half of the skew, and a block of one step was no block. So at a `lookahead` of 1 or 2, `city` ran in the plain order and
hardly hit, while the best lockstep started its cached agents first. d22dc86e changes four things, which were measured only together:

- Agents that are probably still cached start first in each block, even in one of a single step.
- A block may take 8 steps more than half of the skew, so all of a skew up to 16, and 40 steps by default.
- `batchLimit` also applies while a standing queue may hide a cache. It ignores rounds that a barrier left half empty, and does not probe a small town that hits.
- A nearly full endpoint starts no cold step while more warm steps wait elsewhere than are running.

9d73196c, which is included below, sends a call to the least loaded endpoint while each has fewer than 8. Outputs are whole.

| `city`, 288 steps, 8 GPUs, lookahead | 1 | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| Before (a2887ff9), s | 5,867 | 5,128 | 4,887 | 4,326 | 3,498 |
| After, s | 5,148 | 4,797 | 4,227 | 3,811 | 3,315 |
| Best lockstep, s | 5,007 | 4,990 | 5,006 | 5,058 | 5,114 |

| | `festival`, 8 GPUs | 12 | 32 | Seed 15 of the backend generator | 6 agents on 1 GPU, s for 20 steps |
| --- | --- | --- | --- | --- | --- |
| Before | 44.02 | 28.03 | 10.18 | 55% | 3.1 |
| After | 43.88 | 27.95 | 10.36 | 79% | 2.3 |

`cache-5000` with 1,000 slots went from 4,921 to 4,928 s, and `cache-2500` from 7,380 to 7,457 s.
The plain stub's times are identical, on `festival` with 1,000 and 4,000 slots and on `daily` with 1,000. Of the fault matrix, the 190 cases with a
straggler, temporal blocks or overload passed; three more could not be built on that machine.

**Limits.** At a lookahead of 1, outstep still loses 3%, and 10% with 500 agents on one GPU. Those 6 agents take 2.9 s on two GPUs, against 2.2 s in lockstep.

The [runs on real processes](../docs/performance.md#on-modeled-gpus) used d22dc86e's scheduler first and 52e9dfac second, with under 0.3% of steal.

# Measuring a real model server

The planner's figures assume that a cache hit takes 0.35 of a miss, and that a hedge redraws half of the log-latency variance.
At eff135c, `tools/llama/benchmark` measured both on llama.cpp 9222 with the trained weights of SmolLM2-135M-Instruct. Up to "On an idle machine", every time is from one run
with 6 threads, on a 32-core machine with a load average of 15 to 145, so only the token counts and hit shares are reliable.

## The server

llama.cpp's converter needs PyTorch, so `tools/llama/convert.py` converts this one architecture.
conda-forge's build uses SSE3 only, which made the obvious settings the slow ones:

| Weights | Flash attention | Prompt tokens/s | Generated tokens/s |
| --- | --- | --- | --- |
| float16 | off | 232 | 43 |
| Q8_0 | off / on | 281 / 589 | 89 / 113 |
| float32 (chosen) | off / on | 298 / 755 | 71 / 92 |

That table, from `llama-bench`, wrongly suggests flash attention, because it generates from an empty context. Behind a prompt of 586 tokens:

| Attention | Prompt of a miss | The 58 new tokens of a hit | Each generated token |
| --- | --- | --- | --- |
| Flash, float16 cache (the default) | 0.94 s | 0.68 s | 28 ms |
| Plain, float32 cache (chosen) | 1.39 s | 0.20 s | 15 ms |

A whole miss took 1.93 s with either, but a hit took 1.5 s and 0.7 s. So the hit ratio is a property of the server's settings: 0.78 with
this build's defaults, where no order could gain more than 1.3x, and 0.38 with the benchmark's.

## The town

The first version used a JSON schema with bounded strings. Replies then had 61 tokens, much of it white space, which is a tenth of the
prompt and too slow for a short benchmark. A compact grammar gives 25 tokens for 586, near AI Metropolis's 22 for 642. The town also keeps no memories, so its prompts change less. Shorter replies also
favor the cache.

The server has 2 slots and RAM for 6 more prompts. A sweep over 8 agents hit in 32 of 32 calls after the first step.

## First results, on a loaded machine

| Figure | Value |
| --- | --- |
| Hit and miss latency, one call at a time | 0.81 s and 2.6 s; the misses ran under more load |
| Redraw share, 63 requests sent twice | 1.28; 0.74 with the longer replies |
| Hit share of `auto` with default slots, 8 steps, commit ea1aaed | 16% |

The redraw share is 1 minus a correlation, so a value above 1 is noise. Here it measures the machine's changing load and says nothing about
hedging. A hedge has the same `seed`, and these replies vary little in length, so even an idle machine's value applies to this town only.

With 32 slots, the whole town waits in the server's queue at first, where the dispatcher cannot order it. Admission control lowers the
number of open calls only after much of this short run has passed. At a hit ratio of 0.38, 16% of hits are worth 1.1x.

## On an idle machine

The planner predicted 1.26x for those 8 steps. The difference was the order in which the first calls arrive; see
[first-admission-controller.md](first-admission-controller.md#bursts-arrive-out-of-order) and [temporal-blocking.md](temporal-blocking.md#small-towns).
The town and the server are unchanged, but the run now has 16 steps, because every order misses throughout the first two. Commit b6008e0:

| Order | Wall time, s | Hits |
| --- | --- | --- |
| `lowest_step` | 899 | 0% |
| Lockstep with a reversing sweep | 753 | 23% |
| `auto` | 501, 503 | 71%, 71% |

That is 1.79x and 1.50x, where the planner's model gives 1.63x for the first. The real agents still had 2.9 neighbors on average, as in
their households of 4. The four servers started together, so the slower two ended on a quieter machine.

The first 32 calls need about 56 s of the 60 s timeout. Four of `lowest_step`'s timed out and were repeated, which is under 1% of its
calls. Repeats were not counted for `auto`.

With one call at a time, a hit took 0.65 s and a miss 1.65 s, a ratio of 0.40. The redraw share was 0.93 from 63 pairs, with a standard error
of about 0.13. Two other servers were running on other cores meanwhile. These replies hardly vary in length, so the little variance that there is comes from the
machine. It does not confirm the assumed 0.5 for replies of varying length.

## Default flags

The server's flags, the separate households, the short replies and the lack of memories all favored the cache. The benchmark was therefore defined
again, before any timing: no flag but the model and the port, 16 agents that form one connected town, a new memory in each of 12 steps, and
replies of about 39 tokens. Lockstep repeats the run's own requests on a new server, in reversing order, with 4 and with 16 calls at once. It saves
nothing, whereas outstep's time includes starting its cluster.

The default cache of 8 GiB holds hundreds of these prompts, so any town that a CPU finishes in minutes fits, and lockstep hits too. We expect little
or no gain. `-llama-flags '--cache-ram 100'` gives a cache that is smaller than the town.

It was a loss. These are three runs of b75a4d6 on an idle machine with 32 AMD EPYC cores, in seconds:

| outstep | Lockstep, 4 calls | Lockstep, 16 calls | Speedup over the better one |
| --- | --- | --- | --- |
| 137.0 | 108.9 | 107.6 | 0.79 |
| 117.4 | 98.7 | 96.6 | 0.82 |
| 107.4 | 97.5 | 99.6 | 0.91 |

Every case had 80% to 81% of its prompt tokens cached and 37 to 40 tokens a reply, and outstep repeated no call. Its first call leaves about 1 s
after its start. It always ran first, and alone went through the recording proxy.

We suspected that outstep's processes preempt the server's 32 spinning threads, or that too few calls are open. One more run, with `--threads 28`
on a busier host, logged each call at the proxy. It took 170.7 s, and its lockstep was cut off after about 77 s.

| Open calls | 0 or 1 | 2 | 3 or 4 | 5 or more |
| --- | --- | --- | --- | --- |
| Seconds | 0.8 | 59.9 | 1.7 | 107.8 |

Dependencies would not hold the count at exactly 2, so that points to the admission window, which then leaves two of four slots idle.
We did not log the window, time a run with a fixed one, or rule out the preemption.

That explanation does not suffice. One run of 7d4c2b4 with default flags had at least 4 calls open for 141.9 of its 143.9 s, and still lost to the
112.5 s of lockstep with 4 calls (0.78). The case with 16 calls was cut off. Three candidates remain untested: preemption, the proxy, and a server that is
slower in the first case than in later ones. Separate cores for outstep and a rotated order of the cases would test the first and the last.

## Three causes

All cases now go through the proxy. On 8 AMD EPYC cores, outstep then took 268.0 s, and lockstep 242.7 and 245.8 s (0.91). Run again after
those, outstep took 262.7 s. So neither the proxy nor the order of the cases explains the loss. With a draft of the controller without the search, the
times were 210.9, 196.9 and 186.1 s (0.88). These are 5 steps with default flags:

| Case | Seconds |
| --- | --- |
| outstep | 126.9 |
| Lockstep, 16 calls | 100.7, 97.4 |
| The same requests without a barrier, 8 calls, and no outstep process | 114.0, 112.6 |
| Lockstep beside a nearly idle `outstep run` | 121.9, 119.3 |

- The server is slower without a barrier. After one, it computes four prompts in one batch.
- outstep's three servers use 13% of a core in such a run, and probably preempt the spinning threads.
- In one later run the controller held 1 or 2 calls open for 100 of 163 s.

The second cause is not established. In that later series the host's speed changed by a factor of 1.7, and lockstep beside outstep took 124.7 and 78.9 s,
against 124.4 and 74.8 s alone and 139.9 and 77.1 s without a barrier. With `--threads 7`, outstep took 132.3 s, and lockstep 105.8 and 112.3 s.

## The cost of sharing a CPU

Three runs of 52e9dfac on 32 AMD EPYC cores, with all cases behind the proxy and under 0.4% of steal, repeated the loss:

| outstep | Lockstep, 4 calls | Lockstep, 16 calls | Speedup over the better one |
| --- | --- | --- | --- |
| 167.8 | 133.6 | 134.4 | 0.80 |
| 141.8 | 120.6 | 115.5 | 0.81 |
| 118.0 | 98.3 | 106.9 | 0.83 |

The host's speed drifts too much for whole runs to separate the causes. So on 8 cores, one server generated 60 tokens 40 times, beside an `outstep run` whose calls
a mock held open. Its processes were stopped with SIGSTOP for every other request. These are the mean milliseconds for each token:

| | Stopped | Running | Cost |
| --- | --- | --- | --- |
| Default flags | 12.1 | 14.3 | 18%, and slower in 18 of 20 pairs |
| `--threads 7` | 12.5 | 13.7 | 9% |
| outstep under `SCHED_BATCH` | 13.0 | 14.4 | 10% |
| outstep under `SCHED_IDLE` | 12.4 | 14.3 | 15% |

**That accounts for most of the loss.** The server's threads meet at a barrier after each operation, so probably all of them wait while one is preempted.
On a loaded machine, each waiting outstep server made 1,700 to 2,000 context switches a second, and all processes together used 23% of a core, or 18% with
`GOMAXPROCS=1`. The servers have many timers of 25 to 100 ms, on which failure detection depends, so we changed neither those nor the scheduling policy.

The other candidates are small. In 5 steps on that machine, outstep took 94.8 s, lockstep 78.2 s with 4 calls and 82.0 s with 16, and the same requests without
a barrier 84.9 s. Each computed 15,054 to 15,059 prompt tokens, which excludes the affinity of slots. No call was open for 0.5 s, which covers the cluster's start and stop.

The window does fall to 2 calls for 13 to 20 s after the first step, because until 32 calls have ended it is the goodput times a sixteenth of the timeout.
We had taken that for the cause, but fixing the window gains nothing. With `--threads 7`, alternately:

| Case | Seconds |
| --- | --- |
| outstep | 100.3, 106.6, 106.0 |
| outstep with `calls_per_endpoint: 16` | 110.3, 102.5, 102.6 |
| Lockstep, 16 calls | 99.2, 105.4, 88.4 |

No run had outstep on another machine than the server.

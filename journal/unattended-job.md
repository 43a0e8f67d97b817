# The main job with nobody watching

## The problem

The breakers, skipped steps and reloaded credentials had each been tested alone, mostly in virtual time. Nothing showed that the main job
gets through all of them without a command, or what they cost together.

## The method

`test/unattended` runs `examples/full.yaml` on real processes. Ten faults are spread over the run by its progress, and the six that stop or slow the model
last for a fifth of the lower bound together. One step in 100,000 always gets a 400, a 500 or a body that is no JSON.

- The fault harness was not used, because it has a proxy between each two processes and no token, which model credentials require.
- A second URL would not test a model that moves. A DNS server needs privileges, so the binary is linked with another path of the hosts file.
- The lockstep verifier accepts any skipped step, so a second check requires exactly the failing ones. `max_skipped_steps` is far higher
  than their number, so that it hides no wrong skip.
- The lower bound is that of the town without skips, whose agents take slightly other paths. Killed processes and the move get no allowance.

## Results

Both ran once on 32 cores, beside other work with a load average of 100 to 200.

| | 2,000 agents, 150 steps, time scale 0.05 | 20,000 agents, 300 steps, time scale 0.1 |
| --- | --- | --- |
| Lower bound, and the model's faults | 149.4 s and 29.9 s | 597.6 s and 119.5 s |
| Wall time | 190.5 s, 6.3% above | 741.4 s, 3.4% above |
| Skipped steps, all failing ones | 26 | 55 |
| Repeated calls | 42 | 179 |
| Calls in an outage, as a share of the usual ones | 7.1% for 429, at most 0.3% for the others | At most 0.18% |
| Until 90% of the rate was back | 1.5 s | 2.0 s |

The small run preceded [the fix for late reports](slowdowns-and-random-rejections.md), and found that fault.

## The living town

`BenchmarkLivingTown` has the same faults. In addition, 0.2% of the calls spawn and as many remove, 5% send a message with `message_delay: 1` and guesses, and half of those go to
a neighbor, which is a child if one is in sight. Clients with tokens of the run's group send 100 inputs a second and keep 1,000 streams, and the servers write an archive.
The crowd begins larger, so that 3,000 of it are left at step 240. Besides lockstep, the checks compare every event with the records, the list of inputs with the replies,
and the archive's export with the cluster's. Each column is one run on 16 idle cores, at time scale 0.1.

| | 150 steps | 300 steps |
| --- | --- | --- |
| Lower bound, the model's faults, and the wall time | 299.1, 59.8 and 373.2 s | 595.8, 119.2 and 731.0 s |
| Lower bound over the time outside those faults | 0.954 | 0.974 |
| Ids, skipped steps and repeated calls | 25,844, 32 and 268 | 31,769, 61 and 313 |
| Inputs: p50, p99 and the worst | 9.1, 93 and 870 ms | 7.3, 57 and 885 ms |
| Events: p99 and the worst | 199 and 244 ms | 173 and 233 ms |
| The archive's worst lag | 26 s | 23 s |

I expected each skipped step and each killed worker to stall the town, since saved steps have a skew of 1. They do not: the guesses of the next step fill the slots
meanwhile, and a step with a skip takes 2.0 s like the others. The crowd costs nothing either. Of the 16 s that are lost, about 6 are a steady 1%, and 4 follow the slowdown. The faults cost
about the same in a shorter run, so 2,000 agents for 60 s reach only 0.72. No check has failed at any size.

## Behind a real gateway

A run of 8 agents and 40 steps streamed through LiteLLM 1.117.1 with its cache on, once, from a mock model that always failed one step. The mock had outages of 8 s
with 503, 401, 429 and 500, and the gateway was killed. The run needed no command, skipped only that step, and had the 328 public records of a direct run. The
first success came 0.5 to 6.5 s after each fault.

## The living town

A question for a separate, idle machine: how near its lower bound does the town stay with births, guessed inboxes, inputs, viewers, skipped steps and the archive at once?

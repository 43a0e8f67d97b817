# A latency near the window's target

## The problem

The window aims at a latency of a sixteenth of `model.timeout`, which is 3.75 s by default. A healthy, unlimited backend with calls
of 4.4 s served 256 agents at a tenth of its rate for minutes. The random backends had not shown it, and the range is only 3.75 to 5 s.

The first cut followed a round in which the calls were still increasing. Goodput lags the calls by one latency, so that round looked
saturated, and the cut seemed to cost nothing. That proof of a queue lasted 64 rounds. Above 5 s a further cut corrected it, and below
3.75 s the window grew anyway.

A server with 8 slots had a second fault. A cut to fewer calls than slots lost some goodput, but too little to be undone. Its latency was
then recorded as free of a queue only if an earlier one had been, so the target stayed below the model's own latency.

## Options

The controller alone in virtual time. The first two columns are the latencies' worth of calls lost in the first 100 latencies, with 256
agents and latencies uniform within 50% of the mean: the median and the worst of 60 seeds. The third is the worst share of its
capacity that a FIFO server with 8 slots delivers in 200 latencies, over 5 seeds and lognormal calls with sigma 0.1 and means of 4.5 to 8 s.

| | Mean 4.5 s | Mean 5 s | 8 slots |
| --- | --- | --- | --- |
| Before | 91, 94 | 13, 36 | 75% |
| A: a cut from a filling round that has not lowered the latency is tested again at once | 10, 12 | 11, 13 | 75% |
| B: a filling round causes no cut unless its latency is a third above the target, or its fastest call has waited | 2.1, 6.7 | 2.4, 24 | 75% |
| A and B | 2.1, 6.7 | 2.4, 13 | 75% |
| **A and B, and any cut that costs goodput records its latency** | 2.1, 6.7 | 2.4, 13 | 95% |

On the random backends of seeds 0 to 219, the last row left the same 4 below 85% and 4 with repeated calls. One GPU backend beside a
hung run fell from 98% to 93% of its rate alone.

B first ignored the fastest call, and then cut a real queue one round late.

With real processes and a mock server, in calls answered within about 110 s, single runs on a loaded machine:

| | 668f91d | Before | A | Last row |
| --- | --- | --- | --- | --- |
| Unlimited, 4.4 s, 256 agents | 6,341 | 669 | 4,324 | 6,301 |
| The same with `max_skew: 1` | 4,096 | 640 | 2,816 | 4,096 |
| 8 slots, 0.6 s, a timeout of 6 s | 1,485 | 1,380 | | 1,491 |

## What still misses

- From a mean of 6 s on, an unlimited backend loses 5 to 14 latencies at the start, while a cut shows that there is no queue.
- With a mean of 4 to 12 s, 8 slots deliver as little as 64% if sigma is 1, and 51% if all calls take equally long.

A longer `model.timeout` moves the target away from such latencies.

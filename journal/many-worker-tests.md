# Testing the modes for many workers

## Problem

Workers collect their reports only from 512 workers and 10,000 calls a second, so no simulated seed and no fault case entered that mode.
Reading its code found one fault. A worker slept through its report interval even if its session had ended, and opened the next one up to
200 ms late. That is the coordinator's whole reconnect timeout (7f1a728).

## Decision

Tests lower the thresholds, as they do for regions and standbys. A case at the real ones would need several quiet machines.

| Check, with the lowered thresholds | Result |
| --- | --- |
| 600 simulated seeds, with 40,996 delayed messages | No violation |
| 60 seeds with a goroutine for each run's scoreboard, under the race detector | No race |
| A burst that ignores pauses and budgets, planted by hand | Caught by 3 of the 24 default seeds |
| 24 cases with 240 or 300 one-slot workers, half of them in the mode. A relay or the coordinator is killed, frozen or stopped gracefully: during progress, a pause and the end of a call budget. The skew limit is 2 or 4. | 160,683 calls, none repeated; no violation; saving paused for at most 1.3 s |
| 74 existing cases of relays, budgets, processes, the network and clients, with calls of 200 ms unless they set a latency | 72 passed, allowing for the deeper prefetch in a lost worker's count. One did not run. One timed out, and does so at that latency without the mode too. |

Two of the cases and 24 seeds remain in the suite. A third case reset each worker's connection three times, but passed without the fix,
presumably because the reset must come within milliseconds of a message. A unit test of the worker covers that instead.

## Throttling a server

The overload cases first stopped each server for 90 ms in 100. On a busy machine that left an unknown share, and one run made no progress, so
they now enforce a CPU quota (bafaedb). A quota of 10 ms was the milder fault. Both were measured on 8 cores, with two cases at once:

| Throttle | Share of a core that a server got | Cases that passed | Longest stall |
| --- | --- | --- | --- |
| Stopped for 90 ms in 100 | 5.0% to 11.5%, median 8% | 8 of 8 | 2.7 s |
| 10 ms of CPU time in 100 | 9.0% to 10.4% | 8 of 8 | 1.2 s |

The quota is therefore 8 ms, the median of the first. The three throttled cases then passed three times each on an oversubscribed machine.

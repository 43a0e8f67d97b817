# The dashboard

## Problem

Show 20,000 moving agents and why a run waits, slow the run by less than 1%, and never let a model's text become markup.

## Polling positions

The page polls the public HTTP API, so it needs no server state and any server can serve it. Push over a WebSocket was not built, because
polling is cheap enough. CPU per request, summed over 3 servers, with 20,000 agents and 4,000 open calls:

| Request | Bytes | CPU | Interval |
| --- | --- | --- | --- |
| Run status | 1,710 | 5.3 ms | 1 s |
| Live map | 299,089 | 6.3 ms | 1 s |
| Cluster | 523 | 1.2 ms | 2 s |
| Run list | 1,721 | 4.4 ms | 10 s |
| Map of one saved step | 299,089 | 41 ms | Playback only, at least 80 ms |

The live view thus takes about 13 ms of CPU per second, and playback up to half a core. The map route returns three integer arrays; a
snapshot of the same agents is 6 MB. The map's interval grows with the agent count, so its cost does not.

Wall time of `town.yaml` on 1,000 slots with 300 B records, with the live view and one selected agent in headless Chromium on the same machine.
The 32 cores had a load average of 120 to 510, so the two runs of each pair ran at the same time.

| Time scale, steps | Closed | Open | Change |
| --- | --- | --- | --- |
| 1, 4 steps | 86.49, 86.65, 86.22 s | 86.48, 86.93, 86.21 s | 0.0, +0.3, 0.0% |
| 0.25, 10 steps | 54.20, 58.24, 55.54 s | 54.36, 58.31, 56.13 s | +0.3, +0.1, +1.1% |

One pair of six exceeded 1%. Not measured: a run that is limited by the coordinator's CPU, and a run during playback.

## Text stays text

The page has no framework and no build step. It creates only text nodes, and its content security policy enforces Trusted Types with no policy
allowed, so a later use of `innerHTML` throws. The browser test puts markup in an id, an output and a rejected response.

`JSON.parse` would round `12345678901234567890` and drop duplicate keys, although saved values keep both. The Agent panel indents the
record's tokens instead.

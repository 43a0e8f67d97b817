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

## Never stale

The first page kept showing whatever had last arrived, and a frozen server returns no error: the warning came with the 15 s request timeout.
Now each polled value expires 2 s after its successor is due, and one function derives the badge from the status and its age.

`outstep run` stopped its servers within milliseconds of the run's end, so a page that polls every second rarely saw that end.

| Option | Verdict |
| --- | --- |
| Always exit later | Every script would pay for a page that nobody opened. |
| A long poll that ends with the run | Not built. Browsers open 6 HTTP/1.1 connections to a host, so 6 tabs would block each other. |
| Exit 3 s later if a page polled within 5 s | Chosen. A hidden tab must then keep polling the status, since a long run mostly ends unwatched. |

The data directory also remembers its port. A browser test that failed only under load then exposed a second cause of changing URLs:
the command printed the server that had answered last, which during an election need not be the first.

## Ages and errors

A step's age was that of its latest attempt. The start of the first now lives in a map that only failures write and only the status reads.
The retry state looked like its natural home, but its presence turns hedging off, and lost calls have none. Saving a step does not touch
the map: an entry counts only while its step is the agent's next, and the others are pruned when the map has doubled.
The same map gives the latest error that still matters. `last_error` keeps its released meaning for programs.

## The time left

Dividing the remaining steps by the rate assumes that the leading agents keep contributing, but they finish early and the slowest runs on alone.
The table gives the error of the estimate, as minimum / median / maximum in percent, between 10% and 90% of one run each, on a loaded machine.
The columns differ in how they measure progress.

| Run | Mean clock (before) | Midpoint (first choice) | 3/4 toward the slowest | Slowest agent's step |
| --- | --- | --- | --- | --- |
| Quickstart | -47 / -37 / -24 | -22 / -15 / 0 | -15 / -1 / 22 | -9 / 16 / 45 |
| Quickstart, 100 slots | -4 / 9 / 16 | 1 / 10 / 17 | 1 / 11 / 20 | 1 / 11 / 22 |
| Quickstart, 300 steps, seed 7 | -43 / 2 / 18 | -22 / 12 / 28 | -13 / 17 / 35 | -4 / 22 / 44 |
| `daily-2000.yaml`, 2 days | -46 / 19 / 81 | -33 / 35 / 111 | -24 / 45 / 132 | -13 / 55 / 158 |
| Quickstart, seed 1234, run after the choice | -42 / -32 / -23 | -22 / -9 / -1 | -14 / 4 / 17 | -5 / 20 / 38 |

The first guess, the slowest agent alone, overshoots as far as the mean falls short. The midpoint halves the quickstart's error and makes the
daily town's worse. No column handles a day and a night, whose shares of idle steps differ; that needs a history longer than a day.

The midpoint (9b4b544) was wrong for long runs, because it extrapolates the lag although `max_skew` bounds it. With a mean clock of 60
and a lowest of 30, it adds 32% to a run of 5,000 steps, whose lag can cost 1.3% at most. It also follows `min_step`, which temporal blocking moves in bursts.
New traces, with the same measure and one run each, compare it with adding the lag to the run's length once:

| Run | Mean clock | Midpoint | Half the lag | The lag | The lag, in the last `max_skew` steps (chosen) |
| --- | --- | --- | --- | --- | --- |
| Quickstart | -48 / -42 / -16 | -26 / -21 / -5 | -34 / -29 / -11 | -27 / -20 / 21 | -36 / -21 / 21 |
| Quickstart, 100 slots | -11 / 4 / 10 | -11 / 4 / 11 | -11 / 4 / 10 | -11 / 4 / 10 | -11 / 4 / 10 |
| Quickstart, 300 steps, seed 7 | -5 / 58 / 95 | 16 / 66 / 115 | 14 / 61 / 98 | 31 / 63 / 101 | 11 / 58 / 95 |
| Quickstart, 700 steps, seed 9 | -2 / 26 / 47 | 6 / 30 / 49 | -1 / 30 / 48 | -1 / 30 / 50 | -2 / 26 / 47 |
| `daily-2000.yaml`, 2 days | -49 / -20 / 69 | -39 / -14 / 95 | -47 / -17 / 90 | -46 / -14 / 111 | -49 / -20 / 69 |
| `daily-2000.yaml`, 4 days, seed 5, ended after the choice | -44 / -13 / 24 | -38 / -8 / 42 | -39 / -11 / 27 | -33 / -7 / 31 | -44 / -13 / 24 |

The daily town ran at time scale 0.01. The machine's load varied, so only the columns of one row are comparable, and not the two tables:
the daily town's median even changes its sign. Where the mean clock falls short, any addition looks like a gain.
The chosen rule has a derivation instead of a weight: no agent can finish before `min_step + max_skew` reaches the last step.
It keeps the quickstart's median, and equals the mean clock until then. Its cost is one upward jump of the estimate, by the lag.

## The agent panel

Neighbors on the live map would be wrong, because it mixes steps. The page reads the positions at the agent's own step and applies the rule
itself, so playback needs no further scan. During a run of 20,000 agents such a read took roughly 50 to 110 ms of server CPU, and a page of
outputs 3 ms; both are differences from a noisy background. The first version repeated the read whenever any agent reached that step.
Now only the agent's own step, or a change among the slower agents that can still reach it, does.

Replacing a changed table dropped focus, clicks and selections. Freezing a table while it is hovered or focused would show stale calls as live.
Instead updates edit nodes in place by key, and wait only while the pointer is down. That alone still traps Tab in a list that turns over faster
than one can press it, so each list is one tab stop.

`daily.yaml` for 32 steps on 2,000 slots, at time scale 0.1 with the gathering at step 20, took 18.9, 19.0, 19.0 s without a page. Alternating with
those runs, it took 18.9, 19.1, 19.6 s with a page that followed an agent in the plaza for 13 s. The machine was loaded, and the run was bound by dependencies.

# The dashboard showed an old status as current

**Found by** model testers of the dashboard, in Chromium.

**Symptom.** While its server was down, the page kept `paused` or `no workers`, and a deleted run returned. A failover turned `stalled` into `running`. The
time left and the chart included outages. The URL of a new cluster on the same port showed the old run. On a second server, `outstep run` ended at "unknown, 99%".

**Cause.** The page took zero workers for the end of an `outstep run`, kept its samples and cluster id across outages, and trusted a timer that restarts at a
failover. `outstep run` looked for an open page only on its first server.

**Fix.** Servers now say whether a command supervises them, and any other unreachable active run is `unknown`. The page remembers a deletion, continues the
stall timer itself, discards its samples after an outage, and reloads for a new token or rewind id. `outstep run` asks every server.

**Cost.** `outstep run` exits up to 3 s later if any server is down. A page that is opened after a failover still counts a stall from that failover.

**Tests.** `TestAnOldStatusIsNotShownAsCurrent`, `TestAnotherServerOfALocalRunShowsItsCompletion` and `TestThePageRendersTrueValues`.

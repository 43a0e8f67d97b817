# A worker that lacked CPU time lost its session, and its calls were repeated

**Found by** `make worker-memory`, which repeated 13 calls in `crowd_3000x16KiB` at nice 19 beside other tests.

**How it showed.** With one of the four workers at nice 19 beside a busy loop, about 1.5% of a core, its session twice ended with "no
message from the worker for 2s", and one call was repeated. With all processes starved, six sessions ended in 40 s.

**Cause.** Two seconds are then 30 ms of CPU time. `slices.Grow` clears a request buffer of 48 MB without preemption, and the worker has one
thread. More generally, a server gave every silent worker the same 2 s. The grace for overload applies only to a delay of the servers
themselves, and only from 128 workers.

**Fix.** The buffer comes from `make`, which clears in preemptible chunks. And a server remembers for a minute that a worker's messages
had a gap of 700 ms, where heartbeats are 450 ms apart. That worker's sessions then time out after 10 s. The rule also covers a slow link
and a slow server. The same run then ended no session and repeated no call. It ran once with each version, and the two changes were not
measured apart.

| Option | Result |
| --- | --- |
| A longer timeout for every worker | Not built. Each freeze, partition and power loss would cost 10 s. |
| The grace for overload with any number of workers | Not built. A starved worker machine does not delay the servers. |
| The worker reports its own scheduling delay | Not built. It needs a new field, and misses slow links. |

**A regression.** A late worker whose machine then failed also kept its steps for 10 s, although 2 s are promised. But the kernel of a
starved worker still acknowledges heartbeats. A Linux server now ends the session after 2 s if its packets have had no acknowledgment for
1.5 s. With all packets of a late worker dropped, its step was assigned again after 1.7 s instead of 9.7 s
(`TestSessionTimeout_IsNotLongerForAMachineThatAcknowledgesNothing`).

**Cost.** If the process of a recently late worker freezes, or its machine fails behind a TCP proxy, its steps and a `pause` wait for 10 s
instead of 2. A crash that closes the connection is detected as before.

**What remains.** A first stall of 2 s without any earlier sign cannot be told from a freeze. A new coordinator still waits only 2 s
for the roster. After a reset, a worker that needs over 500 ms to reconnect counts as crashed. That is the likely cause of 8 repeated calls
when 177 workers were reset on a busy machine, and the guarantees cover only 200 ms.

**The same mistake elsewhere.** After a failover, a server that did not answer within 200 ms counted as having no connection to a worker.
A worker behind a slow relay could so be taken for crashed after 500 ms. Such a round now reports no crash. This was found by reading.

**Tests.** `TestSessionTimeout_IsLongerAfterALateHeartbeat`, `TestSessionTimeout_IsLongerForAWorkerThatReturnsAfterAnExpiry`,
`TestPollAwaitedWorkers_ReportsNoWorkerThatIsLikelyAlive`.

A late worker that then freezes holds its steps for the longer timeout. `TestSessionTimeout_IsNotLongerForALateWorkerThatFreezes` is expected to fail.

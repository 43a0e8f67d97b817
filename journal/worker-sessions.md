# How a worker finds leaders without repeating calls

## Problem

A coordinator requeues a worker's steps soon after its session closes. So a worker must leave a dead leader within
milliseconds, yet never leave a live one, and must tell a silent leader from a slow one. Each mistake is paid for in model calls.

## Decisions

Servers now share the first three, with the changes in [routing.md](routing.md).

**Choosing a path.** The first design rotated through the direct path and the relays after each failure. It was dropped before it
was built, on a counterexample: a new leader refuses streams until it has applied an entry of its term, so the direct attempt fails,
the next one succeeds through a relay, and most workers stay on relays for the rest of the run. Instead, a worker probes with
`WatchRouting`, which answers at once and names the node. The direct path gets a 600 ms head start. No announcement or record is sent
into a path that has not answered, and a server that moved to another's address is noticed.

**Leaving a leader.** Only a different leader with a higher term ends a link. "Leader unknown" does not, since one partitioned
follower reports that while the leader is healthy. For the same reason a relayed session does not move back to the direct path when
a partition heals.

**Silent or slow.** A plain timeout on acknowledgments would make every worker resend to a leader whose disk is stalling. After
750 ms without one, the worker probes the path, and resends only if the probe fails too.

**A frozen worker.** On waking, the goroutine that reads buffered tasks may run before the timeout's timer does. So the session is a
lease that is compared with the clock at every message and before every call. With that comparison removed,
`TestSession_FrozenWorkerStartsNoBufferedTask` fails.

**Backpressure.** While a shard has over 64 MiB unacknowledged, finished calls withhold their reports, so their slots get no new
tasks. This needs no extra message, and discards nothing that was paid for.

**Draining.** A drain gave up after 10 s without servers, which an ordinary restart of the cluster exceeds. It now has no timeout, since a
second signal already abandons it. A result whose step may never be released, as after a restore, is canceled by the coordinator.

**A late barrier.** After 100 ms a barrier returns the tasks that still delay it. The first version aborted them as if the coordinator had
canceled them. A call that succeeded anyway was reported as such without its record, and 12 to 50 of 3,000 small runs stalled. The random
test had excused exactly those calls. Now only a call without a connection is interrupted, it then sends nothing, and any result is kept.

**A changed model.** Comparing only the current model settings in a recheck would repeat the calls that were in flight at an
`--allow-model-change`, if a failover followed. Accepting any earlier settings is unsafe: a run restored to step 10 and changed there would
accept step 31 from the old model. So each change records the digest that it replaced, which is valid up to its `max_step + 1`. The change's
description could not serve, because it truncates prompts.

## A reset connection or a crash

The coordinator requeued a closed session's steps after 25 ms. When a healthy worker's connections were reset while another worker had
free slots, all of its calls were repeated. The coordinator cannot tell the two cases apart: through a proxy, both end the stream with
EOF, and a worker has no port to probe. Only the reconnection tells, so the choice is how long to wait for it.

We timed 380 reconnections in the fault tests' reset cases, on a 32-core machine with a load average of up to 170. The median was
21 ms, the 99th percentile 116 ms and the worst 130 ms.

| Wait | 25 ms | 50 ms | 100 ms | **200 ms** | 500 ms |
| --- | --- | --- | --- | --- | --- |
| Reconnections that come too late | 165 | 67 | 9 | 0 | 0 |

Those connections had neither TLS nor network delay. A fixed 500 ms left room for both, but the last step of a crashed worker then
reached the model again after 509 ms (the median of 21 crashes), where it took 33 ms on an idle machine. So the wait now has three parts,
and 500 ms is only their limit:

- 200 ms: the worst reconnection above, plus gRPC's backoff of up to 62 ms if the reset interrupts a handshake.
- Five round trips, as the worker's path probe measured them. A busy machine inflates the sample, which errs toward waiting.
- While other workers keep returning with calls, 200 ms from the latest of them, since a reset of many workers queues their handshakes.

With a delaying proxy and a load average of 72, 35 resets of a worker with 20 calls repeated none. After a kill:

| Added round trip | Measured by the worker | First step back at the model | Last of 20, on a Python mock |
| --- | --- | --- | --- |
| 0 (5 kills) | 3 to 8 ms | 236 to 266 ms | 263 to 324 ms; 297 to 508 ms in an earlier series |
| 20 ms | 29 ms | 424 ms | 488 ms |
| 80 ms | 83 ms | 546 ms | 593 ms |

Only the agents that wait for those steps are delayed. A session that timed out has had its 2 s, and still gets only 25 ms for
results to commit.

Wrong guess: that the wait alone would do. Three of seven reset cases still repeated 4 to 32 calls. A worker forgot its routing tables when
their streams were reset and asked again after about 200 ms, which resets every 150 ms could prolong. It now keeps them, and
reconnects at once on the same path.

Two related faults still repeated all 20 calls of a worker. With resets every 30 ms, in one of two trials, no link lasted long enough to
reset the backoff, whose limit exceeds the wait. Any response now resets it. And when only the link to the coordinator fell silent, in
both trials, the worker looked for a relay only after the session had expired. A late heartbeat now starts the probe, as a late
acknowledgment does. Five further trials of each repeated no call.

## Library behavior that cost calls

- `net/http` resends a request with an `Idempotency-Key` when a reused connection is lost, even if the service had received it. The
  coordinator would count one attempt where two were billed. Requests have no `GetBody`, which turns this off; with it,
  `TestCall_LostConnectionIsPossiblyBilledAndNeverReplayed` fails.
- Wrong guess: that gRPC's keepalive uses the monotonic clock. It compares `UnixNano` values, so after the clock was set back, the
  fault tests saw healthy connections closed and their calls repeated (commit 0f664f7 has that version). Package `transport` now
  sends its own pings and counts silent intervals.

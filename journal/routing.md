# One client for reaching the cluster

## Problem

With 5 servers and 5 shards, dropping the packets between the coordinator and servers 4 and 5 stopped a run, although every shard
had a leader. Routes were reported only first-hand, so the coordinator did not know those leaders. And workers, feeds and proposals
each had their own way to reach one: with probes and relays, by rotating through replicas, and with no relay at all.

## Routes

| Option | Result |
| --- | --- |
| Forward other servers' reports with their age | Not built. Every report would differ from the last, and a dead leader's would circulate until it expired. |
| Forward the best route with a hop count, at most 4 | Chosen. It needs no clock. A route without an origin counts up to the limit in a few exchanges. |

## Paths

The worker's probe ([worker-sessions.md](worker-sessions.md)) became the only mechanism. Three things changed for servers.

- A call takes the last path that answered, without a probe. The search runs beside it and outlives it. Status requests have a
  deadline of 500 ms, which is shorter than any search, so a search owned by the call would never finish.
- A relay forwards through its own router. That gives several hops without a second protocol. A list of visited nodes stops loops.
- After a relay has answered, the direct path gets 100 ms more, with gRPC's reconnect backoff cut short. Otherwise, after a restart,
  whichever backoff ended first would decide where a session stays for the rest of the run.

Raft messages are not relayed. A follower campaigns when the leader's stream closes, and a relay's restart would look the same.

**After a reset** the old worker dropped its table, waited 100 to 200 ms to ask again, and probed. Its backoff also kept growing if
resets came less than 250 ms apart. Now the table stays until a retry fails, and the first retry reuses the path while a probe checks
it. From the reset to the first answer on a new stream takes 5.9 ms (`BenchmarkFollowLeader_ReconnectAfterReset`, mean of 100,
through a proxy, loaded machine).

**Lower terms.** A silent server's last table can hide a restored cluster. Waiting for the socket's keepalive, the test of that case
took 13.6 s. Requesting the tables again when a route keeps failing, it takes 6.3 s.

## Heartbeats

Raft heartbeats shared a stream with entries, and everything between two servers shared one TCP connection. With links of about
0.45 MB/s, submitting one agent of 1 MB caused an election every 1 to 5 s and had not finished after 30 s. With traffic classes
there is no election, and the whole test takes 5.3 s.

Separate streams on one connection were not tried: HTTP/2 interleaves frames, but not the bytes already in socket buffers. The price
is two descriptors a worker, and that probes no longer share the fate of the data. If only the bulk connection was lost silently, as
when a firewall forgets one flow, it took the keepalive's 12 s to notice, where the probe had taken 2.25 s. So a late call whose node
answers the probe now pings its own connection too, which restores 2.25 s. A ping waits behind the data being sent, and a fixed
timeout would close every connection of a slow link before one large record had crossed it. The timeout therefore doubles with each
failure. A shorter keepalive was not tried: it would wake every idle worker several times a second.

For Raft the same gap would
let a leader that cannot deliver entries lead forever, so heartbeats fall back behind the entries after 5 s without an answer.

A follower at first took the end of either stream for its leader's death. But a live leader replaces the socket of its entries when a
check of it times out, and on slow links it does so for all followers at once. Closing only those streams caused an election in 12 of 12
trials. Now it counts only without an open control stream, and causes none. Ignoring it altogether was wrong too: a dead leader's last
append can arrive after its control stream has ended, and would make it known again for a second.

With six race-instrumented clusters on two cores, a 1 MB submission sent its entry up to 9 times over links that took 2 s for each, and
two of the six timed out after 30 s. The client retries after 5 s of silence; Raft's share of the copies was not isolated.

The client was the cause. The two hops take 4.5 s on an idle machine, and only uploads of over 4 messages got interim responses. Now every
submission gets them while each shard has a leader. In the same setting, on a loaded machine, 18 of 18 took 9 to 12 s. Without the change,
four of six took 19 to 23 s and two failed. Sending them unconditionally was rejected: each interim response restarts the client's timeout,
so a shard without a majority would hold a small `submit` for minutes.

## File descriptors

One port serves peers, workers and readers, so a limit at `accept` would lock out peers and could name nothing. Sockets are instead
accepted from a reserve, classified by their first request, and evicted after 500 ms if they send none while others wait. A worker
is charged for both connections at once: with only its session it would make calls that it could not save.

With a limit of 212 on each server and 60 workers, a run of 400 agents of 400 KB completed and verified. A server admitted 35 workers,
and 55 had a session, since a worker that one server refuses is relayed by another.

The share for open storage files is a budget, not a bound: Pebble's cache is bounded, but a running scan pins files beyond it.

## Failover

`BenchmarkRecovery`, 3 shards on 3 servers, 600 agents, 22 workers, 9 faults a run, alternately before and after commit 3078476.
Milliseconds until every shard commits again, median / worst. The 32 cores were shared, with the load average given at each start.

| Version | Load | Leader killed | Leader frozen |
| --- | --- | --- | --- |
| Before | 81 | 175 / 267 | 1,126 / 1,194 |
| After | 195 | 274 / 663 | 1,145 / 1,179 |
| Before | 204 | 160 / 451 | 1,086 / 1,101 |
| After | 102 | 98 / 173 | 1,085 / 1,180 |
| Before | 37 | 101 / 148 | 1,105 / 1,139 |
| After | 59 | 113 / 166 | 1,117 / 1,142 |

No call was repeated. The runs of one version differ by more than the versions do.

## Wrong guesses

- That every first retry should be immediate. A read already moves to the next replica, so repeating it at once only added a third.
- That `ClientConn.ResetConnectBackoff` is safe at any time. In gRPC 1.85 it iterates over a map without its lock, so it is called
  only in the state in which that map cannot change.

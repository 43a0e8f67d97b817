# Following a model to other addresses

**Problem.** A connection closed only after 1.5 s without a call, which never happens in a busy run. A model tester changed a host name's address during a run, and all
calls stayed at the old one. A second address got none, because a dialer uses the first that works. Servers that join a load balancer have the same problem.

**Connections expire.** One starts no call after 15 to 22 s, and each new one goes to a random address of the name. The transport offers no maximum age, so these ways
to add one were compared by reading its source:

| Option | Result |
| --- | --- |
| Close the connection after its response | It is already back in the pool, where another call may have taken it. |
| Add `Connection: close` once the connection is known | The transport has copied the request by then. It would reuse the connection unless the server repeats the header. |
| Replace the whole transport periodically | All connections are dialed again within one call's time, which overflows small listen backlogs. |
| **Close it when a call receives it, and ask for another** | That call alone holds it, and has sent nothing. |

The cost is one handshake for each slot in about 19 s.

**`dns+http`.** Random connections give each address an equal share, whatever its capacity, and hide which one fails. With this scheme the coordinator resolves
the name, and each address is an endpoint with its own admission controller, `calls_per_endpoint`, circuit breaker and measured context.

| Decision | Reason |
| --- | --- |
| The coordinator resolves the name, and not the submitter | A stored list would be stale, and each change would count as one of the run's URLs. |
| A task names the address, and the worker uses it only if it has resolved it too | The servers must not be able to direct credentials elsewhere. With split DNS the run still works, as with `http`. |
| No call starts before the first lookup has ended | Calls without an address would not count against the limit of the one that they reach. That delays a new run by up to 1 s. |
| An address stays for 10 s after its last lookup | Some name servers answer with a random subset, and an endpoint that is removed loses what its controller has learned. |
| Only IPv4 addresses count if there are any | A server with both families would be two endpoints, with twice its limit. |

**What failed.** In the first run with an added address, it got 7,860 calls in 40 s and the old one 4. With latencies of 0.3 to 8 s, a new endpoint's first
responses are its shortest calls, so the old one looked three times slower and was drained. Its last responses were then its longest, which spaced its probes far
apart. A URL that a resubmission adds had the same fault. A new endpoint now counts as typical only after the others' longest latency has passed. In another
run, a worker's own lookup lagged behind the coordinator's, and its connections for the new address stayed at a retired one for 20 s. Such a connection now serves one call.

`verify --rerun` treats such a URL as one endpoint. A step that fails is moved to another URL, but not deliberately to another address of the same URL.

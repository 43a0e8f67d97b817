# Keys and billing of one attempt

## Idempotency keys

A key named the run, agent, step and variant. A restored or copied run keeps all four but may take another course, so a service that
cached by key answered from the abandoned history.

| Option | Outcome |
| --- | --- |
| Add a counter of restores | Rejected: a copy of a directory copies the counter. |
| Add a random value of each coordinator | Rejected: every failover would change the keys, exactly when a cache saves repeated calls. |
| Add SHA-256 of the body | 250 µs for 300 KB (OpenSSL), on each call. |
| **Add XXH64 of the body and of the model version** | 24 µs for 300 KB, and free for `kind: http`, whose records already need it. |

Timings are from a loaded machine. 64 bits suffice because only the bodies of one step can collide. For `kind: openai` the digest
covers the completion request, so a changed prompt gets new keys and a changed URL does not.

## Idle connections

A request that crosses the server's idle close never runs, but looks like a connection lost in mid-call, which counts as billed.
We sent 1,200 calls to uvicorn on loopback, in six bursts timed to meet its keep-alive timeout. Calls counted but not executed:

| Our idle timeout | Keep-alive of 5 s (uvicorn's default) | 2 s (Gunicorn's) | 1 s |
| --- | --- | --- | --- |
| 60 s, as released | 12 and 19 | 12 | 8 |
| 4 s, with the TCP check | 0 and 0 | 7 | 10 |
| **1.5 s, with the TCP check** | 0 | 0 | not run |

The TCP check treats a request as undelivered if the server's FIN leaves its bytes unacknowledged. We expected it to remove the
problem for any timeout, but the last column shows no gain on loopback. It covers only the round trip in which FIN and request cross,
which is nearly zero there; a request that has arrived, and is closed unread, draws a reset. We kept it for real networks, where we
have not measured it. We rejected calling every failure on a reused connection unbilled: a service that crashes after doing the work
looks the same, and a budget must err upward.

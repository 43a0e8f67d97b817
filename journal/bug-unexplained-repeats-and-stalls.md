# Calls are repeated and saving stalls at the highest rates, for no known reason

**Found by.** the models that ran the benchmarks in [city](city.md) and [overload](overload.md).

**Symptom.** Two runs of a million agents on 12 servers repeated 15 and 63 calls without a fault. Servers past their peak rate
stalled for 1 to 2.6 s and ended sessions.

**Cause.** Unknown. One lead comes from reading: after a change of coordinator, `presence.go` takes a server that has not answered
in 200 ms for one that relays no worker, so a live worker that has left another server can count as crashed after 500 ms.

**Still open.** Those runs needed many machines, and were not repeated.

**Test.** None, because no short or deterministic trigger is known.

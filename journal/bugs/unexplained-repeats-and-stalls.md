# Calls are repeated and saving stalls at the highest rates, for no known reason

**Found by.** the models that ran the benchmarks in [city](../city.md) and [overload](../overload.md).

**Symptom.** Two runs of a million agents on 12 servers repeated 15 and 63 calls without a fault. Servers past their peak rate
stalled for 1 to 2.6 s and ended sessions.

**Cause.** Unknown. [Two bugs with similar symptoms](starved-worker-lost-its-calls.md) are fixed.

**Still open.** Those runs needed many machines, and were not repeated with the fixes.

**Test.** None, because no short or deterministic trigger is known.

## Starved servers

With 5% of a core for each server and 240 workers, `many_workers_cpu_overload` stalled in 11 of 15 runs at a load average above 200. Sessions and relay
streams kept timing out. On that host the coordinator's server used 43% of a core without the quota, 32% with the run paused, and 11% without the
harness's readers too. So the quota is below the cost of heartbeats and ticks alone, and admission control has nothing left to shed.

A fix needs session timeouts that follow the servers' load, and was not tried. `TestStarvedServersEndNoSession` is expected to fail.

# Calls are repeated and saving stalls at the highest rates, for no known reason

**Found by.** the models that ran the benchmarks in [city](city.md) and [overload](overload.md).

**Symptom.** Two runs of a million agents on 12 servers repeated 15 and 63 calls without a fault. Servers past their peak rate
stalled for 1 to 2.6 s and ended sessions.

**Cause.** Unknown. [Two bugs with similar symptoms](bug-starved-worker-lost-its-calls.md) are fixed.

**Still open.** Those runs needed many machines, and were not repeated with the fixes.

**Test.** None, because no short or deterministic trigger is known.

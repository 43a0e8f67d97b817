# A model outage was blamed on one step, and the run stayed paused

**Found by** model testers of calls and connectors. After 100 s of 503s with `retry_timeout: 70s`, 9 of 10 crowds were paused "although the
service answered other steps". So was a run after a failover, and a rejected run beside a served one.

**Cause.** The evidence was calls that began before the outage, or belonged to another run. After a failover it was merely assumed.

**Fix.** Once all agents wait for a rejected step, an outage and a faulty step give identical observations. So the coordinator keeps the
input of one early step that succeeded, and sends it again before such a pause. The result is discarded. The run pauses only after two of
these replays in a row have succeeded while the step is still rejected. In an outage, one replay in each `retry_timeout` is rejected and not
billed. This also pauses for a step that is rejected after all other agents have finished, which was retried forever.

**Rejected without being built:**

- Requiring a success that began after the first rejection. A crowd has none, so its faulty step would never pause the run.
- A pause that ends by itself. Calls would start in a paused run, and `outstep run` exits at a pause.
- A made-up input for a waiting agent. Services see only true inputs unless prediction is on.

**Cost.** Such a pause costs two billed calls. A coordinator under which no step has succeeded has nothing to replay, so it keeps retrying,
and the status names the step. The test that required a pause in that case was removed, because it required this bug. Another test modeled
an outage by step numbers, and now does so by the order of calls. A gateway that answers replays from a cache of bodies during an outage can
still cause the false pause.

**Tests.** `dispatch/replay_test.go`.

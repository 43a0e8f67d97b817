# Assumptions that repeated runs under load found

**Problem.** Three whole runs of `.ci/run` each failed one other test. We repeated the tests in real time on 11 cores that were oversubscribed
5 to 15 times, and reproduced each failure's cause with an injected delay where we could.

| Test | Cause | Change |
| --- | --- | --- |
| `TestStepsThatAlwaysFail…` | The mock's first calls took over 100 ms, so its immediate replays seemed cached, and the next had another seed. With first calls of 3 s, no replay was a witness, and the test hung. | The mock answers a replay after 300 ms. Allowing another seed, our first idea, would have left the hang. |
| `TestAnOutageOfAnyStatus…`, in 2 of 10 cases | **The product.** If the last successes were mostly overhead, the bottleneck stayed `outstep` throughout an outage. | An open breaker on every route means `backend`. |
| The same, once | Some agents reached the failing step 3 before others had step 2, which the test awaited. | `max_skew: 1`. The 4 s in which probes slow down now begin after the election. |
| `TestAcknowledgedInputs…/births` | Most agents are removed early, so only 20 inputs were delivered. | The test sends over 20 to the agent that stays, and holds the last steps meanwhile. |
| `TestReleasedRunHides…` | An unretried request got 503 from a server that had just started. Three tests also indexed by a leader id that can be 0. | `fetchPath` waits once for each new process. |
| `TestADeadServerIsHealed…` | `wait` had not reached its only server when that was killed. | It starts earlier. This widens the margin, but proves no order. |

**Unchanged.** These failed once each, under the race detector at the highest load:

- `TestConcurrentRunsShareSlotsFairly` holds calls. It fails once its 24 rounds take over 1.2 s each, since admission control and the stall detector then act. A fixed
  limit removed only the first of those.
- In `TestRepair_AllReplicasAreDamagedInDifferentPlaces`, a repair took 9 s, and failed because its source replaced a file. The next missed the 30 s.
- An export of the largest record was silent for 15 s. It takes 1.4 to 4.3 s in that build. We blamed the halving of segments, which decompresses the record again
  at each level, but giving it a segment at once gained nothing measurable.

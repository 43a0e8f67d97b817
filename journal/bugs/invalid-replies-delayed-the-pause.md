# A bug in the agents' code cost up to seven times as many calls before the pause

**Found by** a model tester of calls. When all replies became invalid, 20 workers made 10,091 paid calls before the pause, and up to 12
for one step. The release had made 1,529 and 5.

**Cause.** The [fix for one faulty worker](one-bad-worker-or-url-pauses-run.md) blamed each worker in turn, and tested the others again
for each step, while all other steps were retried too.

**Fix.** Five invalid replies to a step pause the run at once if they came from five workers of which one serves other steps, or if all
workers have had a refusal since the latest success. No other worker is tested again if the last one served another step during its call. Refusals of a connection,
an address or credentials keep the longer search. The same case now makes 1,164 calls, and at most 5 for a step.

**Failed attempt.** Any five workers sufficed at first. A model tester of that fix saw that one faulty URL or machine then paused the run.

**Tests.** `TestInvalidRepliesFromEveryWorkerCostFiveAttemptsAtAStep`, `TestInvalidRepliesOfOneURLPauseNoRunWhileTheOtherIsLimited`.

**A regression.** A model tester of the dispatcher showed that this fix let 8 faulty workers of 10 pause a run. Their calls in flight still
succeed when the fault begins, which cleared them. A worker is now cleared only by a call that started after the step's first refusal
(`TestTheEarlierCallsOfFaultyWorkersDoNotClearThem`).

On real processes with 200 agents, 0 of 3 runs paused instead of 3. In 21 simulated runs on 10 workers, pauses fell from 9 to 3 with 5 faulty workers,
from 18 to 12 with 8, and from 21 to 15 with 9. The cost is a later pause when all 10 are faulty, after a mean of 382 invalid replies instead
of 161. One faulty step still gets five attempts.

**Still open.** Those remaining runs have at most 33 agents, and the five attempts at a step can all go to faulty workers.
`TestInvalidRepliesOfMostWorkersPauseNoRunWithFewAgents` is expected to fail.

A faulty URL also pauses the run while the other has an outage (`TestAFaultyURLPausesNoRunDuringAnOutageOfTheOther`, expected to fail). No fix was
built. No URL works then, and the evidence equals that of a bug in the agents' code beside a dead URL. Waiting for the other URL would pay for
invalid replies to every step until `retry_timeout`, unless those steps were also kept from the faulty one.

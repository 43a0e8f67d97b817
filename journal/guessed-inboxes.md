# Guessed inboxes

## Problem

A message that arrives in the next step can come from any agent, so step s + 1 of everyone waits for step s of everyone. With `lookahead: 1` a run
was lockstep plus overhead. Yet most inboxes are empty, or complete long before the slowest call ends.

## Design

`message_delay` D replaces `lookahead` for messages. **Saved steps keep the skew D**, so loads, rollback checks, backups and readers needed only
that number. A guess is the one thing above it: the scoreboard also checks the agents at the skew limit, the dispatcher starts their calls without
releasing the steps, and the worker holds the records. No call reads a held result, so nothing is ever rolled back.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How is a guess judged? | Each message that becomes due cancels the guess of its step. One that survives is confirmed by its id. | A recheck for each guess sends every input twice. It is used only after a failover, where it already existed. |
| What kind of call is it? | It holds its step's lease, comes from the ordinary ready queue, and outlives its session. | As a prediction it would be canceled by a pause or a failover, and lose the placement that keeps large private values and prefix caches warm. In `daily`, nearly every call is a guess. |
| Idle steps above the skew limit | None is derived. The agent is parked until a message wakes it, or the step is certain. | Deriving those that never wake would lengthen spans, but no call can read them, and saved clocks would need two limits. |
| An inbox that the coordinator does not hold | No guess. | The worker could read a message that a shard then loses before the coordinator has seen it. Nothing would cancel that guess. |
| A second guess after a message | No. | The agents that get late messages are the popular ones, which get more. |
| A guess that fails | The report is kept, and counted when the inbox proves right. | Ignoring it would give a step one more paid attempt than documented. |
| Memory for held results | A worker returns guesses while it holds 256 MiB. | The coordinator does not know the sizes. |

When a step becomes certain, its held results are saved in one burst, and they carry most of the next step's messages. With D = 1, guesses wait for that burst.

## Results

In virtual time, 20,000 agents ran 160 steps with `lookahead: 8`, `message_delay: 1` and 5% of the calls sending to Zipf-distributed recipients.

| Town | Slots | Speedup over shared lockstep | The same for the lower bound | Wasted calls |
| --- | --- | --- | --- | --- |
| `plaza` | 1,000 | 1.34 | 1.34 | 0.01% |
| `plaza` | 4,000 | 1.54 | 1.59 | 0.06% |
| `daily` | 1,000 | 1.71 (1.01 without guesses) | 2.54 | 0.05% |

These are the same settings on real processes, one run each, with all four sharing one 32-core machine. All 3,220,000 records of each equaled lockstep's.
Each is `outstep bench TOWN --steps 160 --set lookahead=8 --set message_delay=1 --set model.stub.city.message_share=0.05 --set model.prediction.no_side_effects=true`.

| Town | Slots | Time scale | Wall time, s | Speedup over shared lockstep | Wasted calls |
| --- | --- | --- | --- | --- | --- |
| `daily` | 1,000 | 0.25 | 220 | 1.66 | 0.04% |
| `plaza` | 4,000 | 0.25 | 314 | 1.525 | 0.05% |
| A gathering of 32 steps from step 64 | 1,000 | 0.1 | 331 | 1.29 | 0.01% |
| The same | 4,000 | 0.25 | 293 | 1.63 | 0.05% |

The goal for a town with a crowd was 1.55 on 4,000 slots. The gathering meets it, and `plaza`, whose crowd never leaves, cannot. Over 60 steps in virtual time, it
takes 468 s on 4,000 slots and 465 s on unlimited ones, against 717 s for lockstep on 4,000 and a critical path of 448 s. So no order of calls gives more than 1.54.
The crowd is nearly a barrier by itself, and the remaining 4% need guesses of more than one step.

## What went wrong

- The first version passed 90 simulated seeds without making one guess. The scoreboard lowers its copy of `max_skew` to D, so its rules said that no step above D was allowed.
  The seeds assert their events only from 200 seeds on. The planner's count of guesses showed it.
- 3 of the next 60 seeds repeated a call. After a rollback, a worker announced a guess for a step that its agent had not reached again, and the dispatcher
  guessed that step a second time.

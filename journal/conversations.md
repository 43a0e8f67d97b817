# Conversations without a new rule

**Problem.** The guide gave each turn of a conversation a step, and each shared object an agent. Scenes that were ported that way ran at 0.44x to 0.72x of the
user's own loop, because every turn waits for the slowest turn nearby, while that loop has one barrier a tick. `plan` hid this: it reported 1.49x, against a lockstep that
also had a barrier after every turn.

## Two agents

The invited agent's call computes all turns. The hard part is that both agents must agree on whether the conversation happened.

| Option for returning the transcript | Problem |
| --- | --- |
| A message | It needs `lookahead`, which makes it late or the run lockstep. |
| Both agents stand still | `max_neighbors` can still hide the transcript, silently, and the helper cannot know that setting. |
| The inviter follows the other agent until it has read the transcript (chosen) | The helper must edit `follows`, so every response passes through `apply_to`. |

My first design let the inviter sleep while it waits, which saves a free call. Two agents that invite each other would then both sleep. So it stays awake, and the higher id accepts.
An agent that waits accepts nothing else, so nobody is in two conversations. Old entries stay in `public` until it changes anyway, since removing them would wake the bystanders again.
A property test hides 40% of the neighbors at random, and requires that the two sides have equal sets of conversations.

`talk.py` has two steps a tick, and is 2.03x to 2.06x faster than a loop with one barrier for the decisions and one for all conversations. Bystanders whom a transcript wakes make real calls in both.

## Groups

People as agents in rooms gain nothing, since anyone may enter any room. With a host among them, a tick takes two steps, which doubles the distance at which delays spread.
A place as the agent needs one step. `scenes.py` gains 1.28x. Another program of that kind gained 1.13x, 1.33x and 1.24x over 8 ticks with three seeds, including the cluster's start.

## Contested objects

An arbiter costs a step in each direction. With the oldest visible claim as the winner, and a hash for ties, a claim is decided in the next step. The helper cannot check that the claimants
see each other, because a request has no `radius`.

## The feed

I expected 10x, since 600 calls a step fit in 1,000 slots. The first example gained 6.4x. A reader waits for every source whose latest visit has not ended, and a call of 8 s spans
many steps. The critical path of 120 steps, computed with the example's latencies, bounds the gain:

| Sources of a user | Bound | Measured |
| --- | --- | --- |
| Up to 20, with a few very popular users | 6.9x | 6.42x, 6.38x, 6.47x |
| Up to 10, likewise (`FOLLOW_COUNT=10`) | 9.7x | 7.9x, in one run at a load average above 120 |
| 20 at random | 5.3x | |
| 10 at random | 7.9x | |

So the graph sets the speed, and on an idle machine the scheduler reaches 0.93 of the bound. The target of 8x was missed with both graphs. With 20 sources no scheduler
can reach it without extra calls. With 10 it needs a run on an idle machine; the times include the cluster's start and a first call for every user.

`BenchmarkFeed` in the planner later ran the real scheduler in virtual time on 1,000 slots, with the example's distributions and three other draws of each graph:

| Sources | Bound | Scheduler | With a prediction budget of 0.25 |
| --- | --- | --- | --- |
| Up to 20 | 6.63, 6.09, 6.71 | 6.58, 6.05, 6.64 | 7.25, 6.88, 6.97 |
| Up to 10 | 9.82, 8.36, 9.37 | 9.59, 8.24, 9.24 | 9.58, 8.38, 9.38 |

The scheduler is at 0.98 to 0.99 of the bound. Prediction passes it by up to 13%, for 5% more calls, since half of the visits post nothing. It cannot reach 8x either:
a predicted result feeds no other call, and the chains run through the popular users. The example keeps its 20 sources.

## The plan's baseline

`--tick-steps N` computes a loop with a barrier every N steps. Within a tick, a call waits only for the results that it reads, and the tick takes the larger of its
longest chain and its total latency over the slots. That favors the loop, which is the safe error for a forecast of the gain.
For the scenes with a step for each turn, it computes 39.8 s and 0.71x. The loop took 39.3 s and the run 57.3 s, which is 0.69x; the lockstep columns still say 1.52x.

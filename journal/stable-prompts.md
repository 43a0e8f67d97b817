# Stable prompts

At `max_memories`, the adapter dropped the oldest memory at every step. A prefix cache ends at a prompt's first change, so it then lost all
memories at every call. Nothing reported that.

## Dropping memories

We ran 16 agents for 60 steps on a mock with an unlimited prefix cache, with `max_memories: 20` and a memory of 30 words in each step.

| Rule | Cached share of the run | Memories in a prompt |
| --- | --- | --- |
| Drop one | 27%; 9% once the list is full | 20 |
| Drop a quarter | Not built. It misses twice as often as the next rule. | 16 to 20 |
| **Drop the older half** | 89% | 11 to 20 |
| Let the list grow past `max_memories` | Not built. Users chose that limit to fit a context. | 20 to 29 |

The rest of the request was already stable: the seed is no part of the prompt, and a retry appends its error. We considered moving the reply
instructions before the user's system prompt, so that all agents share them. That saves about 100 tokens, and only in a miss. It would
break any model or proxy that reads the start of the system message, so they stay last.

## Revisions

Resuming, `verify --rerun` and reuse assume that an input always gives the same prompt. The fix for CSV cells in templates had already broken
that for existing runs. One saved number now selects both sets of rules, where a setting for each rule would have multiplied the
combinations. A scenario that omits it takes that of its run, or else of its origin, so a fork remains comparable with the origin.

Templates are checked before any cluster is asked. If only the latest revision refuses them, the refusal therefore waits until the command
knows whether the run exists. Our first version did so only in `run` and `submit`; a run made by the released binary showed that `plan` needed it too.

## The warning

The share of the whole run hides a collapse for hours. Each client could compare its own samples, but `status` has only one. So the
coordinator compares windows of four steps, which is long enough that a step in which all agents drop memories costs only a quarter. After a
failover, the share of the run so far stands in for the best window. A run whose share was never 30% gets no warning, because short prompts
and servers without a cache are normal.

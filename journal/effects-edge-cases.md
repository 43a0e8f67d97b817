# Edge cases of remote effects

An independent lockstep loop in Python ran random scenarios against a cluster: rooms, follows, full inboxes, travel, `param_changes`, hedging and
prediction, each followed by three generations of forks with edits, another `lookahead` or reuse. It compared every request and record.
In 96 of them, a server or worker was killed every 3.5 s. The loop differed only in the first case below, and a review found the others.

## A fork of a fork, at the first step

A fork makes the wake test of its first step at submission, and stores no period for an agent that wakes. A second fork at that very step, whose edits
remove the cause of the wake, therefore calls the agent, whereas the same edits on the origin let it sleep. Two of 265 scenarios met this.
It needs no remote effect: release eff135c does the same. There is a second form. If the first fork moves a neighbor away and the second moves it
back, the neighbor counts as new. Both were [fixed later](bugs/fork-cannot-undo-wake.md).

The wake test compares an input with that of the previous step, and a fork has no such input for its first step. The loop kept it from the origin.
outstep takes the first fork's own next input instead. For an agent that still sleeps, that has no neighbor that the origin's input lacked. So the
difference is only ever an earlier call, never a missed wake, and a fork with equal settings is still equal.

| Option | Assessment |
| --- | --- |
| Store the ended period with a flag | The first guess. It does not tell whether the second fork removed the cause, and misses the second form. |
| Read the previous input from the first fork's origin | The result would depend on whether that run has been deleted. |
| Store the origin's previous states and rules in each fork | Exact, but a second snapshot in every fork and backup, with the agents that were removed. An existing second fork would refuse its own resubmission, since its initial periods would differ. |
| Define it, and say so in the guide | Chosen. Forking the origin with both edits gives the other result. |

## A zero counter whose name a fork drops

`{"counters":{"sick":0}}` is invalid without `sick` in `counter_names`, so that fork must not reuse it. But a record omits zeros.

| Option | Assessment |
| --- | --- |
| Accept a zero under any name | A misspelled name would pass until its first other value. |
| Reuse nothing once a name is dropped | The fork pays for every equal request. |
| Store the zeros in the attributes | Equal states would no longer have equal bytes, which reuse and the scoreboard compare. |
| A section with one bit for each name | Chosen. It takes 1 to 10 bytes, in only the records of such responses. |

## A language model invents a recipient

At first the reply was invalid, and the retry named the id. A model that insisted paused the run after five paid calls. The retry also had no seed,
so `verify --rerun` could not repeat it. Dropping the message would hide the mistake from the model and the user. The message now returns to its
sender as a notice, which costs no retry and is in the record. For `kind: http`, an unknown id stays invalid, because there it is a bug.

A reply still cannot set `room`, `follows` or `counters`. Each would need its own instructions, schema and limits on what a model may choose.

## Undelivered messages in the command line

Forks and `verify` held every undelivered message. A fork now uploads them while it reads them. A verifier needs each body when it is delivered, and
reading it from the cluster's index would no longer be an independent check, so it writes the bodies above 128 MiB to a temporary file.
It still keeps about 80 bytes for each message.

| Peak memory with 200,000 undelivered messages of 4 KiB, one run each | Before | After |
| --- | --- | --- |
| `submit` of a fork | 1,647 MiB | 57 MiB |
| `verify` of the origin | 878 MiB | 260 MiB |
| `verify` of the fork | 1,241 MiB | 357 MiB |

## The bound of a record

Reads reserve memory for the largest record, and that bound omitted 400 KiB of messages. Raising it for all runs lowered a server's concurrent large
reads from 31 to 26, so it now depends on `lookahead`.

# Knowing which code and which model answered

## Problem

Nothing tied a record to the program that computed it. Four failures were reproduced on 14321e1b, each with exit status 0:

- A gateway fell back to a smaller model for 10 s, and its replies were saved.
- A step function was edited, and a fork with `reuse` returned the old function's outputs.
- A second team submitted its own `town.yaml`. The URL changed without a record, and the run mixed two services and passed `verify`.
- A Python step executed a file itself, the file changed, and one run had steps of both versions.

Responses now name their source: a header for code, and the `model` of a completion. The hard part is the first value. Hundreds of calls
race, workers save their records directly, and the value must be durable before any of those records is.

## Who decides, and when

These options were compared by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| One call alone before the run starts | Every run pays one model latency, also if its service has no header. A template gives a new model name at any step, so this cannot cover models. |
| Workers discard a response with an unknown value | The first wave is paid twice: up to 1,000 calls of the main job. |
| Shards compare a value in each record | Shards would each keep another first value. It needs a record section and a replicated rule, and cannot pause or fail over to another URL. |
| **Workers hold the result until the entry lists its source** | Chosen |

The hold reuses the recheck of a failover. A held call has lost its right to be saved, exactly like a call of an earlier session, and a recheck
carries the run's current description. So hedges, predictions and announced calls need no rule of their own: the one test sits where a call
would begin to save. An end-to-end test counts 10 calls for 10 steps. A listed response adds no byte to any message.

My first plan reported the source only with the call's outcome. That loses a result whose outcome reached a coordinator that then crashed, and
races with a recheck that is already on its way. The worker therefore reports a hold again after every recheck that does not resolve it.

A refused response is discarded instead of held through the pause. A draining worker would otherwise wait for the user.

## Rules that the obvious design lacks

- The new value is saved in the same write as the pause that names it. Otherwise a user who pauses by hand would accept, with `resume`, a value
  that they never saw.
- A response without the header is saved, except from a URL that a resubmission added to a run that has a value. Without that exception the second
  team takes the run over whenever its service is not written in Python.
- Permission is asked per URL, not "after any change of URLs". A service that moved to another port and proved its version should not need the flag forever.
- One `--allow-model-change` covers one change. With two URLs, the one that still ran the old code would otherwise change the run back.
- Under `model.version`, a returning value joins the current one instead of replacing it, or a rolling deployment would write a change for each call.
- The 60 s after which an earlier value counts as new first began again at every pause. In 4 of 500 simulation seeds the refused responses kept
  spending a budget that the operator raised in small amounts, and the run stalled for minutes. Only a saved step restarts that time now.

## Forks

A version in every record would make reuse exact, at about 10 bytes a record and a new section in every format. The list of changes already
bounds each version's steps, except for those in flight at a change, which a fork simply calls again. A rewind would break that bound: steps
below a change's `min_step` are then computed by the later version. A rewind, a restore and an unnoticed rollback all end in a load, so the load
lowers `min_step` before any call. The same bound lets a fork keep reusing the steps before a change of its origin's settings.

The fork's one call is an ordinary call of a step that it then copies after all. Saving that response would save a call, but a fork without
edits would differ from its origin under a nondeterministic model.

A test by another model found that a fork that began during a gateway's fallback kept the fallback as its first name, beside copied steps of the
right model. A fork with `reuse` now inherits its origin's names, for any URL. The same test extended a fork after an edit of the code, and got the
old version's steps without any call, so a resubmission now repeats the fork's one call. A bare `resume` does not, since it also follows every budget pause.
An ordinary run that began during a fallback treated the right model as the outage. No name tells a fallback from an alias: llama.cpp answers with a file's
path. Letting the requested name replace an earlier one would mix two models without consent. But LiteLLM 1.117 declares a fallback in two headers, which now make it an
outage from the first reply on. A run through the real gateway showed that this was not enough: a stream that breaks before its first text falls back after the
headers were sent, and all 72 steps were saved from the wrong model. Its first chunk then names the requested model and its text another, which now counts too. Other gateways remain open.

## The Python hash

It must be equal in every process and must not move when a step imports a module for the first time, or runs pause for nothing.

| Option | Fault |
| --- | --- |
| The modules loaded at startup | Misses an import inside the step. |
| The modules loaded so far | Depends on which steps have run. |
| Every `.py` file of the directory | An edit of a plotting script pauses the run. |
| **Imports and named files, found by parsing; the whole directory only if the program uses a loader** | Misses, across restarts, a computed path outside the directory. |

An audit hook notices a file that a step executes after it was edited. It ignores files that the process wrote itself, and the reads of a
traceback, which would give the old code a new version. Data files and installed libraries are not covered: hashing opened files would include logs and caches.

## Resubmissions

Raising a budget with the scenario file deleted an event that `--set param_changes` had scheduled. Remembering every override would make the file
stop describing the run, and refusing the submission would break the documented command. The run keeps the entry instead, and the command prints
every setting that it does change. The list comes from comparing the two specifications by reflection, so a new setting cannot be forgotten.

## A repeated resume stays open

An HTTP `resume` without `request_id` that is repeated after the run has reached its pause step passes that step. Its bytes equal those of a
deliberate second `resume`, so no server can tell them apart. Requiring the parameter would break every `curl` line, to protect a client that has the remedy.

## Through a real gateway

LiteLLM 1.117 ran in front of a mock, with six agents for 12 steps. Streamed and plain runs had equal states, contents and reasoning. Each fault below lasted 9 s, and
each run then completed with those same records.

| The upstream server | While it lasted |
| --- | --- |
| Answers 500 from the start, and a fallback model answers, plain or streamed | An outage, with no step saved |
| Closes a stream before its text, and a fallback answers | The same, also from the first reply after the fix above |
| Drops a stream in its text, or ends it without a `finish_reason` | An outage |
| Answers 401, 503, or 429 with `insufficient_quota` | An outage |
| Refuses the prompt as too long | The run paused and named the cause, and continued after `resume`. |

If the upstream omits a stream's usage, LiteLLM reports its own estimate, which would hide a cut prompt.

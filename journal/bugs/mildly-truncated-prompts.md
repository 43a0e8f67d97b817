# Replies to mildly truncated prompts were saved

**Found by** a model tester of model calls.

**Symptom.** A server cut prompts of 2,370 tokens to 2,048. All 600 replies were saved, and `verify` passed. Reported cached tokens hid
larger cuts too.

**Cause.** The count was above the number of words, and the prompts had too few lengths for a plateau. One response cannot tell this
from an honest prompt of 2,048 tokens.

**Fix.** From revision 2, a count that is a usual context size, and the highest that the worker has seen at that URL, is tested. The next attempt
adds 16 words. If the count stays, the run pauses. Otherwise a third attempt repeats the original request, so no record depends on the test.

| Option, rejected by reasoning | Reason |
| --- | --- |
| Pause at such a count | Honest prompts have that length now and then. |
| Probe within the attempt | Budgets and limits would not count that call. |
| Save the padded prompt's reply | The record would depend on what its worker had seen before. |
| Keep the state in the worker | A retry goes to another worker, which would suspect it again. |

**Cost.** Two more calls for each suspected honest prompt, until its worker has seen a higher count. They count toward budgets.
One run of 8 agents and 3 workers, whose prompts all had 2,048 tokens, took 56 calls for 40 steps.
`CallReport.is_truncation_probe` keeps them from counting against a step, worker or URL. A prompt quotes at most 800 bytes of a reply's error.

**Remaining.** Revisions 0 and 1, a context that is no multiple of 1,000 or 1,024, and one that is lowered during a run have only the earlier checks.
Among URLs with different contexts, a cut of under 50 tokens can pass.

**Failed attempt.** Testing every highest count from 1,024 finds any context, but makes ordinary runs pay for repeated calls. With 8 agents, 10 steps and 2
workers, in one run each:

| Server and prompts | Usual sizes only | Every highest count |
| --- | --- | --- |
| Truncates to 2,200 tokens | 25 wrong steps saved | None |
| Honest, constant length | 80 calls | 96 calls |
| Honest, growing memories | 80 calls | 128 calls |

No rule removes both the wrong steps and the extra calls. A server with a context of N tokens, and one whose tokenizer gives that prompt N tokens, send the same
response, and the completions API has no free request that tells them apart.

**A reproduction that still fails.** A tester's mock for a refused reply's idempotency key reports 4,000 tokens for every prompt, padded or not, so it behaves as a
truncating server and the run rightly pauses. It passes once the mock counts the words of the prompt, with its checks unchanged.

**Tests.** `TestReplyToATruncatedPromptIsNotSaved`, `TestPromptsThatHaveExactlyAContextSizeCauseNoPause` and `internal/worker/model/probe_test.go`.

`TestReplyToAMildlyTruncatedPromptIsNotSaved` shows what remains, and `TestPromptThatHasExactlyAContextSizeIsNotRepeated` shows
the cost. Both are expected to fail.
So is `TestCompletion_RefusesAMildTruncationAfterTheContextIsLowered`.

[Probes that measure the context](../cut-prompts.md) have since replaced the test for usual sizes, and these tests with it.

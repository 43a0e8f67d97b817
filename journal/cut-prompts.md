# Measuring the context instead of guessing it

**Problem.** A reply to a cut prompt is a wrong answer, and only `usage.prompt_tokens` can show it. The [earlier test](bugs/mildly-truncated-prompts.md)
suspected counts near a multiple of 1,000 or 1,024. A model tester showed two ordinary ways past it. Ollama cuts a prompt that is too long to half of its
context plus 2, which is no higher than counts that the worker has already seen. It also drops the start of a prompt when the reply reaches the context,
and then reports the whole prompt. Ollama's source and issue tracker confirm both, and that older versions cut to the context, or to one less.

**The facts that a count gives.** Every count is a lower bound of the context, whether or not that prompt was cut. No known server keeps less than half of
its context, or of what `max_tokens` leaves of it. So a count below half of the highest one is no cut, and a reply fits if prompt plus reply is at most
the highest one. Nearer to the limit, the worker must know whether the server refuses a long prompt, cuts it to one count, or cuts it to varying counts.
`window.go` finds that out with padded prompts: one of twice the needed size, a second if that was cut, and then a bisection. What remains doubtful gets
the exact test, which is the same prompt with one more word for each token of the reply.

| Option, rejected by reasoning | Reason |
| --- | --- |
| One probe that exceeds every context | A provider with a context of a million tokens bills it, for each worker. |
| Ask `/api/ps`, `/props` or `/v1/models` | Each server has its own, a gateway has none, and they name the model's context as often as the slot's. |
| Trust `context_tokens` | The likely mistake is to declare the model's 128,000 while Ollama runs with 4,096. It is trusted only for prompts above half of it, where a doubled probe would not fit. |
| Probe within the step's own attempt | Exact budgets and call limits would not count it, and the record's usage would depend on the worker. |
| Probe only after a doubtful reply | Every call of the first wave would be paid for three times. A worker now predicts the need from the prompt, and calls that end before the probe wait for it. |
| Probe with `max_tokens: 1` | Some servers cut a prompt to what `max_tokens` leaves, so the probe would measure another limit. A short reply is used only after a refusal, since vLLM refuses a prompt that `max_tokens` would take past the context. |
| Share the measurements through the coordinator | It saves one probe for each further worker, but needs a protocol, and a way to retract a stale value. |

**Cost.** A mock with a long context got 203 calls for 200 steps whose prompts grew to 3,600 tokens, and 4.5% more prompt tokens. That share falls with
the length of the run. Sixteen concurrent first calls share one probe. A prompt within 20 tokens of filling the context with its reply can pause the run although it fits.

**Evidence.** `TestCompletion_AcceptsExactlyTheRepliesThatFitInTheContext` grows English, Chinese and JSON prompts past random contexts on two workers, against six
kinds of server. It ran once with 400 seeds for each kind. Its first runs found three of my mistakes:

- To spare vLLM a refusal, the padding was 16 words shorter than the reply. That let a shift of up to 16 tokens pass.
- The end of a bisection was taken to mean that the server refuses. A server that halves a prompt until it fits ends it too, with a different count each time.
- A probe's count plus its cached tokens was accepted as a second reading. For a halved and wholly cached prompt, that sum is exactly the true length.

**Real servers.** llama.cpp ran with `--context-shift` and a context of 1,536, directly and behind LiteLLM with `stream: true`. Both gave the same results. A prompt of
1,162 tokens was saved after 8 calls. One of 1,484 tokens with a reply of 50 paused the run after 11 calls, although it had 2 tokens to spare. A prompt of 119 tokens
took one call, and its streamed record equaled the other. Ollama and vLLM were not run.

**A context that is lowered during the run** makes the measurements stale. A refused connection therefore resets them, as does one lost connection a minute, except for the size of a probe that
got no answer, which could otherwise crash a server again and again. Behind a proxy no such sign exists, nor for servers with different contexts behind one URL. There, a count that is low for the prompt's length, or that stops
growing, starts the exact test. With words as the only measure, a cut of 10% passed in a mock whose sentences differ in word length, so bytes are a second measure.

Those two signs accepted four cut replies at a context lowered to 2,048, where the earlier test accepted three. Two more now start the exact test: a new
longest prompt with the count of the previous one, and a count that fills a multiple of 1,024, alone or with `max_tokens`. The second is waived only while
counts have been exactly predictable, so that identical prompts of 2,048 tokens are not repeated. The table has the cut replies that were accepted in
30 runs, whose prompts grew by up to about 50 tokens a step past a lowered context. The long-context mock above still gets 203 calls.

| Lowered to | Reply tokens | Before | After |
| --- | --- | --- | --- |
| 2,048 | 2 | 76 | 0 |
| 2,048 | 50 | 121 | 45 |
| 2,100 to 2,300 | 2 | 95 | 95 |
| 2,100 to 2,300 | 50 | 147 | 147 |

The first sign thus helps only the longest prompts, where it lowered one test's 5 to 1. My first version of the table's test accepted no cut with short replies,
because a search probe found the new context by itself; it now begins with a long prompt. My first waiver needed only one correct prediction, and 3 or 4 cuts passed by chance.

The exact test also had a gap behind one URL. It allowed four tokens for each word of padding, so a probe that reached a longer context confirmed a cut of up
to three times the reply. Once a search probe has shown that a word is one token, it allows an eighth more.

**A fallback model** can answer a probe, or have a shorter context, so measurements and a step's state belong to the served name. Planning for the latest name
sent probes that the usual model answered, and each counted as too long. Planning only after one step got a name twice discarded every reply of a model that alternates with
another (201 calls for 100 steps). Now a model is measured if it answers over a fifth of the calls or one step twice, and a misrouted probe is repeated three times.
With a second model that answers 0, 5, 20 and 50% at random, 3,000 steps took 3,031, 3,233, 3,356 and 3,096 calls, and 0, 19, 67 and 0 of them had an invalid attempt.

**A fixed count**, as from a mock or a flat-rate gateway, does not grow with a probe either, and paused the run. Before that pause, a probe of about 20 words now
replaces the prompt. If the count does not fall, it is no measurement, until another count appears. A multiple of 1,024 that the prompt may exceed is still refused, as it was
before the search probes: it is more likely a context than a charge, and a wrong pause is the lesser error.

**Streams.** A plain reply has one model, and an interrupted one fails. So a stream with text from two models, or `[DONE]` without a `finish_reason`, fails like an
aborted generation, and the same request is repeated. Chunks without text may name a gateway's alias. A reply without usage is saved in both forms, and budgets count it at the mean. But
many servers omit the usage only from streams, so `stream` could silently disable this check. Such a stream is therefore refused if its prompt needs a probe and no context is declared.

**Remaining.** In two cases the response to a cut prompt is identical to one that a server with enough context could send, and earlier measurements are stale:

- A shift during the reply. Both counts are the true ones, so no prediction helps. These are the 45 above.
- A cut to an unusual count that is smaller than the noise of the predictions. Another text of that length could have that count, and only the server's tokenizer knows.
  `TestCompletion_AcceptsNoCutAtALoweredContext` has one, and is expected to fail.

**Bounding what remains.** A shift was never noticed while the prompts kept their size, so a whole run could be cut. Three changes bound that.

| Change | What it closes | Cost |
| --- | --- | --- |
| The first reply after status 500, 502 or 503 resets the measurements | A restart behind a gateway | At most one search a minute |
| So do 5 s without a call, after at least 50 calls | A restart during a pause, which no call notices | At most one search for 50 calls |
| An audit after every 100 replies that relied on a measurement. It is padding of the size that they relied on, and a cut pauses the run. | Any other shorter context, late. With a share s of short servers, after 100 / s replies of a worker on average. | 1% more calls, about 2% more prompt tokens |

The first version reset them at the error itself. The outage's calls then became probes, each failure counted as too long, and the 150 steps after four failures took 215 calls.
The audit first reset the measurements instead of pausing. In a mixed pool the next probe then reaches a long server and restores them, so it must pause, and the user must name the
shortest context. It begins with a random number, since a server that omits cached tokens would report a constant prompt as cut. A marker at the start of each prompt, which the reply must
repeat, was rejected by reasoning: it changes every record, small models fail at it, and servers keep the first tokens.

No design closes the rest at today's cost. The two servers send identical bytes for every request up to the cut one, so only a further call after that reply can tell them apart.
For one server whose context is lowered, a probe sent after each reply would decide both. It doubles the bill of sequential calls. Concurrent calls could share one,
but each would wait for it, which doubles every step's latency; that was not built. For different contexts behind one URL and one model name, no probe decides a shift: the
probe may reach the longer context and nothing names the server. Only `context_tokens` closes that case. A server that drops whole blocks, as llama.cpp once did, passes the exact test, since
padding raises its count. Only the word count and the prediction reveal it. Contexts under 1,024 tokens need `context_tokens` for a shift to be noticed.

# A strict OpenAI adapter

## Problem

The first adapter saved the first object that had one of the three keys. A draft inside `<thought>` was saved, a misspelled key
was dropped, and a prompt that the server had truncated counted as answered. Each is a wrong record that `verify` cannot see.

## Which part of a reply is the action

| Rule | Outcome |
| --- | --- |
| The last object instead of the first | Rejected: wrong for a trailing example, and for keys split over several objects. |
| Only a bare object | Rejected: the released docs promise fences and prose, and a model that always adds them would pause every run. |
| **Exactly one object outside marked reasoning, with every member used** | Chosen. Nothing is ever selected, so an unknown reasoning format costs a retry. |

One object amid prose can still be a draft. An enclosing tag, a label such as `Draft:`,
a key outside the object or a sentence around it is refused. A draft
on its own line, which plain words then withdraw, cannot be told from an answer; `structured_output`, the default, excludes it.
A property test cuts random replies at every byte and requires that no prefix yields the draft.

## Detecting truncation without the tokenizer

A pause needs a lower bound on the prompt's tokens. We compared bounds with four tokenizers on 1,972 samples of 4,000 characters:
translated program messages in 117 locales, and English prose. The table counts samples whose true count is below the bound.

| Bound | GPT-2 | SmolLM2 | Multilingual BERT | XLM-R |
| --- | --- | --- | --- | --- |
| Bytes / 4 | 66 | 90 | 878 | 1,246 |
| Bytes / 8 | 0 | 0 | 62 | 196 |

Bytes fail on other scripts, so the bound counts words: 3/4 of a token each, and 1/4 for each ideograph. Lowest true count / bound:

| Tokenizer | English | Chinese | Japanese | Thai | Russian | Worst locale |
| --- | --- | --- | --- | --- | --- | --- |
| GPT-2 | 1.69 | 7.31 | 4.54 | 13.57 | 10.15 | 1.59 |
| SmolLM2 | 1.72 | 5.69 | 5.35 | 12.86 | 7.11 | 1.59 |
| Multilingual BERT | 1.69 | 3.81 | 3.18 | 5.19 | 2.88 | 0.20 (Khmer), then 1.36 |
| XLM-R | 1.71 | 3.12 | 1.94 | 2.29 | 2.39 | 0.91 (Dzongkha), then 1.62 |

In both exceptions the vocabulary lacks the script, and about half of the tokens are the unknown token. The price of the margin is
that a mild truncation passes. We rejected testing for a count of exactly 2,048 or 4,096: Ollama also reports 1,026 and 4,095, and
an ordinary prompt has such a length now and then. Cached tokens are added to the count, because some servers leave them out.

### Milder truncations

That margin saved a prompt of 2,614 words that was cut to 2,048 tokens. Tokenizers split at whitespace before they merge, so a spaced word
now counts as a whole token; the table above was not measured again. Within 4 of a power of two the count gets no allowance for rounding.
An honest prompt of that length still passes, because it has fewer words.

Below the word count, only several calls give evidence: all prompts from some length on have one count.

| Option | Outcome |
| --- | --- |
| Learn tokens per word, and refuse an outlier | Not built: among 100 million calls, honest outliers are certain. |
| Send a suspect prompt again with padding | Not built: certain, but a repeated call without a fault. |
| Equal counts for the five longest prompts | Not built: where prompts grow slowly, these differ by a few words, which proves nothing. |
| **Equal counts for all prompts longer than any with another count** | Chosen. It needs five lengths, and more if they are close together. |

We drew lengths around 1,500 words with deviations of 3, 30 and 300, three growth rates, and counts with a noise of 1, 5, 15 and 60 tokens.
36,000 workers with 10,000 honest calls each raised no alarm. With counts cut to 2,000, the table has the mean number of truncated calls on one
worker until its alarm, as a range over the growth rates.

| Deviation of the lengths | Noise 1 | 5 | 15 | 60 |
| --- | --- | --- | --- | --- |
| 300 | 4 to 5 | 4 to 5 | 4 to 5 | 5 |
| 30 | 7 | 8 to 9 | 12 to 19 | 59 to 702, and at times never |
| 3 | 39 to 822 | 55 to 1,634 | 103 to never | 274 to never |

Two more rules came later, and the table was not measured again. Near a power of two, three lengths suffice. And four lengths suffice, however
close, if consecutive calls have one count through 12 changes of length. The same 360 million honest calls, drawn anew, raised no alarm.
A mild truncation of prompts with at most three lengths can still pass.

The first version ignored `cached_tokens` near a power of two and in the plateau. That paused an honest server that omits them from
`prompt_tokens`, whose uncached suffix can well be constant. One response cannot tell the two conventions apart: 2,048 tokens with 1,024 cached
may be 3,072. A worker now adds the cached tokens until a response shows that the server includes them, by a sum that no tokenizer could reach.

## Usage

xAI and Gemini leave reasoning out of `completion_tokens`, and gateways to Anthropic may leave cache tokens out of `prompt_tokens`. No field
says so. The adapter infers it from a `total_tokens` that exceeds the sum, or from a part that exceeds its whole. Published OpenRouter
responses have 10,073 reasoning tokens within 10,002 completion tokens, so a small excess does not count.

## The token limit

Servers read `max_completion_tokens` or `max_tokens`. Sending both looked safest, but OpenAI answers 400 to that, and its reasoning
models answer 400 to `max_tokens`. Negotiating would give the attempts of one step different bodies. So the field stays as released,
a reply over the limit pauses the run, and `max_tokens_field` selects the other. Without `usage`, the bound above measures the reply.

## Templates

Package `template` prints a null as `<no value>` and a map in Go's syntax. Named types with a `String` method would fix maps but not
null, which must stay false for `with`. So each printing action is rewritten to end in a function, as `html/template` does. Reading
that code showed a second fault: numbers were strings, so `lt 9 10` was false and `{{if 0}}` true.

CSV cells brought that fault back, since they are strings. Inferring their types would change the agents of existing runs. Taking `"0"` as
false would hide a count of 0 from `{{with}}`. So such a condition is refused, while an order of two numerals has only one meaning and is
computed. Ids and the model's own words have a separate type, or an agent that says "No" would pause the run.

Rendering every true first input would take 9 million neighbor decodings for a crowd of 3,000, and would miss a null that a later
neighbor prints. Each agent is instead rendered twice, once as its own neighbor: 38 µs for a small state, on a loaded machine.

## The client library

The official library only encoded and decoded JSON for us, behind a substitute HTTP client. Plain structs give fixed bytes, an ordered
schema and a package without I/O. The binary shrank from 80.4 to 51.8 MB.

## A real server

llama.cpp with SmolLM2-135M-Instruct ran the example for 8 steps with `max_tokens: 200`, once: 48 steps took 53 calls, and `verify`
passed. The only error shown was a reply cut off by length. With the stable text first, 72% of the prompt tokens were cached
(12,503 of 17,457). One run with the earlier order, which began with the persona and the step, had 54% (9,357 of 17,185).

## Walking and waiting without calls

An agent that crossed the example's village paid for a completion at each of 13 steps, although the adapter computes the moves itself.
`max_idle_steps` turns the rest of a walk, and a `wait` that the model chooses, into an idle period.

| Option | Why not |
| --- | --- |
| A boolean | A walk across a large world is a path of 100,000 moves, and one bad `wait` would silence an agent for the whole run. One number bounds both. |
| On by default | The schema and the system message gain a key, so released scenarios would get other answers. |
| The model states the number of idle steps for walks too | It would have to divide a distance by a speed. The adapter knows the answer. |
| A period after a spoken reply too | An idle step keeps `public`, so the agent would say the same sentence to everyone on its way. |
| Clearing `private.destination` when the path reaches it | A woken agent would have lost its destination. Instead, the next call clears one that equals the position. |
| Refusing a `wait` above the limit | The limit also cuts walks, and a retry would pay for the same outcome. |

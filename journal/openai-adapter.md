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

## The token limit

Servers read `max_completion_tokens` or `max_tokens`. Sending both looked safest, but OpenAI answers 400 to that, and its reasoning
models answer 400 to `max_tokens`. Negotiating would give the attempts of one step different bodies. So the field stays as released,
a reply over the limit pauses the run, and `max_tokens_field` selects the other. Without `usage`, the bound above measures the reply.

## Templates

Package `template` prints a null as `<no value>` and a map in Go's syntax. Named types with a `String` method would fix maps but not
null, which must stay false for `with`. So each printing action is rewritten to end in a function, as `html/template` does. Reading
that code showed a second fault: numbers were strings, so `lt 9 10` was false and `{{if 0}}` true.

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

# YAML that means less than what was typed

## Problem

Three inputs were valid YAML and silently changed a run: `prompt: You are villager #7.` ended at "villager",
`{tokens: 500,000}` was a budget of 500 and a null key `000`, and `{tokens:5000}` was one null key and so no budget.
An 800 KB file with 100,000 aliases of a 500 KB URL described 50 GB.

## Truncated values

| Option | Result |
| --- | --- |
| Read `#` in a prompt as text | The file would mean something else to every other YAML tool. Not built. |
| Refuse every comment after an unquoted string | Our own OpenAI example has one after the model's name. Not built. |
| Refuse any comment after an unquoted prompt, and `#` without a space after other free text | Chosen. `version: build # 7` still reads as `build`. |

A key without a value is refused inside `{...}` and in `budget`, which covers both budget mistakes. Leading `!word` and an
unused `&word` are dropped by the parser in the same way, and are refused too. In `--set`, the shell has already done the
quoting, so the value of a string key is verbatim.

Overrides used to be decoded onto the finished struct, where `null` and `{}` did nothing. They are now merged into the
node tree, which is decoded once.

## Expansion

The library limits aliases only when it builds Go values, and we walk its nodes. One traversal now charges each aliased node
its length plus 1, and stops at 1 MiB or 64 levels. The 800 KB file is refused in 0.17 s on a loaded machine.

`%TAG` expands too, inside the parser, which copies the prefix into each node that uses it. It is refused before parsing.
Twenty-one other inputs of up to 1 MiB (comments, keys, nesting, digits, blank lines) each took the parser at most 2.3 s on that
machine. The slowest had 500,000 keys.

## Corrections

The first checks were too wide. They treated every string as free text apart from a list of exceptions, and every unquoted key as an
identifier, so they refused `timeout: 30s #seconds` and `budget: {4o_tokens: 5}`, which the first release read correctly. They now list
the free-text keys, and refuse a key only for a space inside `{...}`.

The search for a comment below a prompt also undid the linear bound: 40,000 prompts in a list, followed by 500,000 blank lines, took 74 s
to refuse. It now runs once for each key, and that file takes 0.2 s. Both times are from a loaded machine.

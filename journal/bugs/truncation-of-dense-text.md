# Truncated prompts in other languages were not noticed

**Found.** A model tester of the clients and connectors counted German and Indonesian prompts with a real tokenizer. All 100
replies to prompts that were cut at 2,048 tokens were saved.

**Cause.** A count above a third of a token for each letter was taken for a placeholder, which switched off both the probe and the
plateau test.

**Fix.** From revision 2, a count of 1,020 or more is a placeholder only if it exceeds the number of bytes.

**Cost.** A server that reports one such count for every prompt pauses the run, with a reason that names `skip_truncation_check`.

**Test.** `TestCompletion_ProbeRefusesATruncationOfTextWithShortTokens`.

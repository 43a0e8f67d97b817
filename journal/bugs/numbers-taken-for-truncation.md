# Prompts full of numbers paused a run as truncated

**Found by** a model tester of model calls.

**Symptom.** With 400 prices in each prompt, a run on an honest server paused, and again after each resume.

**Cause.** The plateau detector's length was capped at a quarter of the characters. That varies with the digits, but the token count does not.

**Fix.** It takes the word-based length without the cap.

**Cost.** A server that estimates tokens from characters can now show a plateau if prompts of equal size differ in their number of very short words.

**Tests.** `TestPromptHistory_AcceptsOneCountForNumbersOfDifferentWidths` and `TestPromptsFullOfNumbersAreNotTakenForTruncated`.

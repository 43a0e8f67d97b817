# The model's URL entered the prompt of a retry

**Found by** a model tester of the OpenAI adapter, from its source.

**Symptom.** After llama.cpp's "Failed to parse input", the next prompt depended on the URL that had answered.

**Cause.** The prompt quoted the whole error, with `HTTP 500 from URL`.

**Fix.** From revision 2, it says only that the server could not parse the reply. The status still shows the whole error. There is no cost.

**Test.** `TestCompletion_TheRetryOfAnUnparsedReplyDoesNotDependOnItsURL`.

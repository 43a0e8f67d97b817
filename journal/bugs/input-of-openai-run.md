# input printed a body that was never sent

**Found.** A model tester of the outputs compared `outstep input` with what a mock of `kind: openai` had received.

**Cause.** The command always printed the request of the model protocol.

**Fix.** It prints the completion request of the first attempt, and refuses a step before a model change.

**Test.** `TestInputPrintsTheCompletionRequest`.

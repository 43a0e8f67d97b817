# Redaction changed the error that a retry reads

**Found.** A model tester of the clients and connectors set a header with the value `token`. A prompt of 2,048 tokens was then
paid for 69 times in 40 s, and never saved.

**Cause.** Every header value is redacted from errors, and the truncation probe's state is in an error that contains that word.
The cause of a rejected reply, which the next prompt quotes, changed too.

**Fix.** Those errors are redacted like records: only keys are removed. They quote nothing but the content of a reply.

**Test.** `TestCompletion_AnOrdinaryHeaderChangesNoErrorThatARetryReads`.

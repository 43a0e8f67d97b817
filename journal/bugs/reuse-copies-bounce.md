# Reuse copied "Not delivered" for an agent that the fork had added

**Found by** a model tester of forking workflows.

**Symptom.** With `kind: openai`, a reply in the origin wrote to an unknown id. A fork that added that agent saved the same bounce, and the
agent got no message.

**Cause.** The worker turns a message into a bounce by the run's ids, which are no part of the request. Equal requests therefore did not imply
equal records.

**Fix.** A record is a miss if it has the bounce of an id that the fork has added, as a message to a removed agent already was. Converting the
saved reply again would save the call, but servers do not run the adapter. Only added ids count, so an unedited fork of an affected run still
equals that run.

`verify` checks inputs, and these were right, so it still passes on such a run. `verify --rerun` compares the messages too.

**Cost.** One call for each such step.

**Test.** `TestAForkDoesNotReuseTheBounceOfAMessageToAnAddedAgent`.

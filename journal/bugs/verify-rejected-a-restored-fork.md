# `verify` rejected an intact fork after a rollback of its origin

**Found by** a model tester of the [check of carried messages](lagging-replica-omits-carried-messages.md).

**How it showed.** A fork was restored into a cluster whose origin had lost steps and repeated them. `verify` said that its messages differ.

**Cause.** It took an equal UID and rewind id for the same history, but a consistent rollback changes neither.

**Fix.** A fork records the history id under which it read its origin, and `verify` compares messages only within that history.

**Cost.** The field `ForkOrigin.history_id`.

**Test.** `TestVerifyIgnoresAnOriginThatHasRepeatedItsSteps`.

# A large input on a slow link ends a worker's session

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** With an input of 400 kB and a link of 50 kB/s, the session ended before the call started. With small inputs on that
link, the call started in the first session.

**Cause.** Only a whole message shows the worker that its coordinator is alive, and one input is one message.

**Still open.** Splitting an input changes the worker protocol. That was not tried.

**Test.** `TestInputThatTakesSecondsToArriveEndsNoSession` is expected to fail.

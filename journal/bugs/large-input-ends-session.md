# A large input on a slow link ends a worker's session

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** With an input of 400 kB and a link of 50 kB/s, the session ended before the call started. With small inputs on that
link, the call started in the first session.

**Cause.** Only a whole message shows the worker that its coordinator is alive, and one input is one message.

**Failed attempt.** The server sent a message above 32 KiB in fragments, each of which renewed the lease. The call then started, on links of
at least 200 kbit/s. But [calls also started after a pause](fragments-started-calls-after-pause.md), so the change was undone.

**Still open.** `TestInputThatTakesSecondsToArriveEndsNoSession` is expected to fail.

# A large input on a slow link ends a worker's session

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** With an input of 400 kB and a link of 50 kB/s, the session ended before the call started. With small inputs on that
link, the call started in the first session.

**Cause.** Only a whole message shows the worker that its coordinator is alive, and one input is one message.

**Fix.** The server that terminates a session sends a message above 32 KiB in fragments, each of which renews the lease. A worker
announces that it reads fragments, so the protocol version is unchanged.

**Cost.** Such a message is copied once more on the server, and twice more on the worker. A link below about 200 kbit/s is still too
slow for a fragment, so `TestFragmentThatTakesSecondsToArriveEndsNoSession` is expected to fail.

**Test.** `TestInputThatTakesSecondsToArriveEndsNoSession`.

**Still open.** A model tester of the dispatcher extended and paused a run on a link of 1 to 2 Mbit/s. In 4 of 11 runs, up to 75 calls started as late
as 3.3 s after `pause` had returned, against 0 of 5 before this fix. Queued fragments probably renew the old lease. No test shows this yet.

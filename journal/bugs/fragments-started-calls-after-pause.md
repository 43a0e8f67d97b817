# Fragments of a large input let calls start after a pause had returned

**Found by** a model tester of the dispatcher, who extended and paused a run on a link of 1 to 2 Mbit/s. In 4 of 11 runs, up to 75 calls
started as late as 3.3 s after `pause` had returned, against 0 of 5 without fragments.

**Cause.** The [fix for large inputs](large-input-ends-session.md) let each fragment of a message renew the worker's lease. The extension
ended the session, but its queued fragments kept the lease alive until the tasks had arrived. By then the new coordinator had counted the worker
as crashed, and confirmed the pause.

**Fix.** Fragments are removed. No release had them. A message that takes over 2 s again ends the session, so its tasks start no call.

| Option | Result |
| --- | --- |
| Return the tasks of a message that took over 2 s | Not built. They would arrive as slowly again, so no call would start either. |
| Start them after the next heartbeat | Not built. That heartbeat can be as old as the tasks. |
| Start them after a round trip of under a second | Not built. It should be safe, but needs a new exchange in the protocol, and a queue of messages in the worker. |

**Cost.** A worker cannot run a step whose input takes over 2 s to arrive, as in the releases. Smaller messages that
[a proxy has buffered](slow-worker-calls-after-pause.md) still renew the lease.

**Test.** `TestLargeInputsThatAProxyHasBufferedStartNoCallAfterAPause` failed in 4 of 4 runs with fragments.
`TestFragmentThatTakesSecondsToArriveEndsNoSession` was deleted with them.

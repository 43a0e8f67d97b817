# A worker on a slow link started calls for seconds after a pause had returned

**Found by** a model tester of the scheduler. One worker had a link of 500 kbit/s. After an extension of the run and a pause, it started
18 to 32 further calls, for up to 10 s.

**Cause.** The extension restarts the coordinator, which ends all sessions. That end waited in the TCP connection behind seconds of tasks,
and each of them renewed the worker's lease. The new coordinator counted the worker as crashed after 2 s.

**Fix.** If a session has ended 300 ms ago, has no successor, and its connection still has over 8 KiB of undelivered data, the server resets
the connection. A relay also passes on the end of a session ahead of its queued tasks. In the same case, no call starts after the pause.

**Rejected without being built:** starting no call from an old message. The returned tasks would be sent again and keep the queue as long,
so a worker on such a link would never work.

**Limits.** Only Linux servers measure the backlog. Data that a proxy has already buffered is not discarded.

**Tests.** `TestResetIfBacklogged_ClosesOnlyAConnectionWithUndeliveredData`, `TestSession_EndsWithoutWaitingForASlowWorkerToReadItsTasks`.

`TestTasksThatAProxyHasBufferedStartNoCallAfterAPause` failed until an extension [stopped ending sessions](../reloading-one-run.md).

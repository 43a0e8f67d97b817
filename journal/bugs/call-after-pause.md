# Calls started after a pause had returned, if only the server saw the connection close

**Found by** two model testers. A firewall reset only the servers' side of the connections, and 4 to 7 prefetched calls started up to 0.56 s
after `pause` had returned.

**Cause.** A barrier waited 500 ms for a worker whose session had closed, but a worker that saw no close starts calls until its lease of 2 s
ends. A new coordinator made the same mistake with workers that seemed to have crashed.

**Fix.** Such a worker stays in the roster, and so in barriers, for 2 s. A worker whose lease ends without a new session also gives up the
attempts that are still connecting. Steps are reassigned as early as before.

**Cost.** A pause, cancellation or completion just after a worker's crash takes up to 2 s instead of 0.5 s. Three tests that encoded the old
wait now expect the new one.

**Test.** `TestPauseWaitsForTheLeaseOfAWorkerThatMayNotHaveSeenItsSessionEnd`.

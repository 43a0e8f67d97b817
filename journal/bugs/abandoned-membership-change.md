# A frozen server executed an abandoned membership change

**Found by** a model tester of the operator's procedures.

**How it showed.** A command gave up on a frozen server. When that server continued, it executed the request, and undid a later change.

**Cause.** Membership changes had no order.

**Fix.** As for [control requests](control-requests-had-no-order.md), the map counts the requests. A server reads the count, asks
the kernel whether the client is still connected, and makes the change conditional on that count. A recovery gets the second check.

**Cost.** One more read barrier, and a new map version even for a request that changes nothing. It does not cover a request that the network
delivers late, and ahead of its client's disconnect.

**Tests.** `TestAFrozenServerDropsAnAbandonedMembershipChange`, which failed in 3 of 3 runs without the fix, and
`TestAnAbandonedChangeCannotFollowALaterRequestThatChangedNothing`.

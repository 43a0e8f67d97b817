# A recovered copy stopped the original's majority after a restart

**Found by** a model tester of the operator's procedures.

**How it showed.** Copies of servers 1 and 2 of five were recovered at new addresses. While they ran, the original restarted with only 3, 4
and 5, which then refused all requests.

**Cause.** Those servers had proven that the survivors were [copies](recovery-of-a-copy-removed-original-servers.md), but kept the proof
only in memory. It also covered every later recovery by the same ids, even a real one.

**Fix.** Each recovery draws an id, and a server stores the ids for which it has a proof. Storing the survivors' ids or addresses was rejected,
since a real recovery may follow a rehearsal on the same machines.

**Cost.** One more field in the map, the reports and the `NODE` file.

**Test.** `TestTheProofOfACopyOutlastsARestartButNotAnotherRecovery`.

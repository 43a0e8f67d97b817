# A returning server deleted its disputed replica

**Found by** a model tester of the operator's tools.

**How it showed.** A server was down during a conflict, and its replica was rebuilt elsewhere. It returned while an unused server was frozen,
and deleted the files that may have had the only correct version.

**Cause.** The deletion read only the local state of the scrub, and raced with the first poll of the other servers. A silent server delays
the result of a poll by 2 s.

**Fix.** The deletion polls by itself, until a majority of the shard's other voters has answered. If no other server answers, it keeps the files.

**Rejected.** Waiting for the first poll after a start would miss a server that was paused or cut off. A majority of all servers may consist
of servers that return together.

**Cost.** One poll for each deleted replica, which takes 2 s if those voters are silent.

**Test.** `TestReturningServerLearnsOfADisputeBeforeItDeletesItsReplica`.

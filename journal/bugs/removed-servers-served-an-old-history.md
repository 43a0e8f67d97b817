# Removed servers that booted again served an old history

A model tester of recovery booted three decommissioned servers, one on its old disk, with broken links to one current member. They founded
the old log and were healthy. Only the running member with the lowest id sent removal notices. Now every member does, at the cost of one
connection attempt from each member to each removed address. Test: `TestEveryMemberSendsRemovalNotices`.

## Workers and commands that reach both sides

The argument below covers only the removed servers themselves. A worker that reached both sides followed the higher term, and so could
continue the old history, and a command asked whichever address came first. Both now ignore a server while another answering one lists its
address as removed. They do not remember that, because a cluster may be restored to a time before the removal.

Tests: `TestFollowLeader_IgnoresTheHigherTermOfARemovedServer`, `TestARequestAvoidsAServerThatAnotherHasRemoved`.

## What remains

Three of five servers are removed by `cluster recover`, and later boot on their disks where no survivor reaches them. They serve until a
notice arrives. Compare an execution in which all five crashed and the other two never return: the three have the same disks and receive the
same messages, and there they must resume without an operator. No rule on those servers can separate the two.

The error with which they stop now tells the operator to keep the directory, which may be the only copy of the discarded steps.

`TestServersThatARecoveryRemovedServeNoOldHistory` is expected to fail.

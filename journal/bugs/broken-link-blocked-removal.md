# A broken link blocked a decommission, and the status ignored others

**Found by** model testers of recovery and of the operator's procedures.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty server was not removed while the coordinator could not hear a third one. | A removal waits until every running server has the map, which only direct reports showed. | Reports say which of the sender's peers have its map. | `TestPlanner_RemovesAServerDespiteABrokenLinkToAnother` |
| A server that accepted no connection was not removed. | It was to delete its replicas first, but never heard of their removal. | Only a server that counts as up must do so. | `TestPlanner_RemovesAServerThatReceivesNothing` |
| With a broken link between two followers, the leader reported a healthy cluster. | The status covered only its own server's links. | It names every link that a report lacks, and counts only one of its ends as redundancy. | `TestStatusReportsABrokenLinkBetweenTheFollowers` |

## The only target lacked a link

A replica moves only to a server that has links to the coordinator and to the shard's leader, so without another target a decommission never
returned. A leader that has blocked a move in this way for 3 s now hands over to a replica that has the link, and does not get its leadership
back meanwhile. Relaying Raft's messages was rejected, because a replica takes the end of a stream for the loss of its sender.

Cost: one handover, possibly of the coordinator. A target that no replica reaches still cannot be used.

Tests: `TestPlanner_DrainsAServerDespiteABrokenLinkToTheOnlyTarget`, `TestLeaderWithoutALinkToTheTargetOfAMoveHandsOverUntilTheMoveEnds`.

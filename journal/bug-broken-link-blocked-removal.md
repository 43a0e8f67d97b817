# A broken link blocked a decommission, and the status ignored others

**Found by** model testers of recovery and of the operator's procedures.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty server was not removed while the coordinator could not hear a third one. | A removal waits until every running server has the map, which only direct reports showed. | Reports say which of the sender's peers have its map. | `TestPlanner_RemovesAServerDespiteABrokenLinkToAnother` |
| A server that accepted no connection was not removed. | It was to delete its replicas first, but never heard of their removal. | Only a server that counts as up must do so. | `TestPlanner_RemovesAServerThatReceivesNothing` |
| With a broken link between two followers, the leader reported a healthy cluster. | The status covered only its own server's links. | It names every link that a report lacks, and counts only one of its ends as redundancy. | `TestStatusReportsABrokenLinkBetweenTheFollowers` |

**What remains.** A replica moves only to a server that has links to the coordinator and to the shard's leader. If there is no other
target, a decommission waits, and prints the broken link.

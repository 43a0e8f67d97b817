# Five replicas elect no leader if the only one with links to a majority lags

**Found by** a model tester of recorded histories, in 1 of about 110 random lasting faults. Release 68348cc5 shows it too.

**How it showed.** The leader and one follower crashed. Of the other three, two had no link to each other, and the third lacked the last entries.
In 3 of 3 runs there was no leader for the 70 s observed, and the run continued 1.0 to 1.3 s after the link had returned. If the other two lagged instead,
it continued within 1.1 s.

**Cause.** By reading, both refuse the third one their vote, because their logs are longer, and each of them reaches only two of five voters. Raft messages
are not relayed, and only a leader sends entries. Three replicas cannot show it, since any two with a link can elect one.

**Still open.** A fix must relay Raft messages while a shard has no leader, or let a replica fetch a longer log without one. None was tried.

**Test.** `TestFiveReplicasElectALeaderIfOnlyALaggingOneReachesAMajority` is expected to fail.

# A shard elected no leader if its greatest log had no store

**Found by** the simulation, in 1 of 3,000 new seeds with corruption. Real processes show it too.

**How it showed.** Of three replicas, the leader came back without a usable store, the second lost its disk, and the third lacked the last 74
entries. There was no leader two minutes later, although `cluster recover` had removed the lost server. Neither replica reported a reason for waiting.

**Cause.** The first replica cannot campaign without a store, and refuses the lagging one its vote. Its log held the entries 767 to 779, and the lagging
replica ended at 705, so a checkpoint of that one was of no use. The entries in between were only in the lost store and on the lost disk.

**Fix.** Once a repair of its store has failed, such a replica reports for which servers it waits, and the remedy. If `cluster recover` runs during that wait,
the replica moves its files to `superseded-shard-*` and starts empty, and the shard continues from the greatest remaining log. The command says so before it
asks. The replica waits until all other possible holders have answered, and keeps its log if any of theirs reaches it. If there is no server to name as
lost, the report tells the operator to move the shard's directory away. See `internal/storage/consensus/loststate.go`.

**Other options.** Neither was implemented.

- Giving up the log whenever a voter has been removed needs no state. But a recovery of long ago would then lose steps after a passing read error.
- Recording the consent in the cluster map would survive a restart of the replica, and work without a lost server. It needs a new stored field and a
  new form of the command. A replica that restarts before it has acted now asks for the manual step instead.

**A wrong first attempt** checked for missing servers before the possible holders were added to them, and gave up the log while one was silent.

**Cost.** The steps that the lagging replica lacks are lost, on the operator's word. If its log reaches the greatest one but it does not know those entries to be
committed, no step need be lost, yet only the manual remedy is offered.

**Tests.** `consensus/loststate_test.go`, whose `TestAShardResumesIfItsGreatestLogHasNoStore` replaces the test of one seed, and on real processes
`TestARecoveryContinuesAShardWhoseGreatestLogHasNoStore`. The simulation's oracle expects no loss after these faults, so it still rejects such a seed.

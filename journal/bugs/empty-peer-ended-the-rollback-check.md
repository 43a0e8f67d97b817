# An empty replica ended another one's check for a rollback

**Found by** seed 3000420357 of the simulation.

**How it showed.** One voter lagged, a second had been replaced by a new server, and the third returned to a block-level snapshot from
before that. It elected the lagging one in a term that already had a leader, a millisecond before the new server reported the rollback.

**Cause.** A restarted voter stops waiting once every voter of its configuration has answered. The replaced server answered with a new,
empty replica, which could remember nothing.

**Fix.** Only a peer with the Raft id of the configuration ends that wait early.

**Cost.** A restart beside an emptied or restored peer can delay the election by 1.5 s.

**Test.** `TestAnEmptyFormerMemberDoesNotEndTheRollbackCheck`.

# A hang of all of a shard's disks caused an election

**Found by** `TestHungDisk_CommonDelayCausesNoElectionAndNoMove`, once an unrelated change had shifted its execution.

**Cause.** Beside faster spares, each voter counts its disk as hung. If the leader noticed first, its followers still looked like a
healthy quorum, so it suspended itself.

**Fix.** No suspension begins in favor of a peer whose own storage delay is at least 200 ms and half the local one. With a hang of 5 s,
the scenario had an election in 12 of 30 seeds before, and in none after.

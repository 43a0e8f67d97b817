# A deposed leader defeated the evidence of a rollback

**Found by** a model tester's reading of [the workers' evidence](reverted-disk-voted.md). The second part was found while fixing the first.

**How it showed.** A leader is paused, its successor saves steps, and the first continues.

- It sent its old commit position, which replaced the workers' greater one. A reverted disk could then vote.
- If a follower's disk had returned to the old term, no vote was needed. It acknowledged the old leader's entries, which replaced saved ones.

**Cause.** Workers kept the latest position, in order to follow a deliberate rollback. Only votes were checked against it.

**Fix.** A worker lowers a position only on a stream that it opened with that position, and a server sends a lower one only after a read
barrier on that stream. A restarted replica applies the checks of a vote to a leader too, unless the other voters are a quorum in its term.

**Rejected.** Keeping the greatest position would make every election after a deliberate rollback wait for all voters. A read barrier
before every message leaves the message that is delayed after its barrier.

**Cost.** If one of three replicas is down, a second that restarts follows a surviving leader only after 1.5 s, as it already waited to vote.

**Tests.** `TestARolledBackDiskGivesADeposedLeaderNoQuorum`, `TestOnlyAStreamThatCarriedTheEvidenceLowersIt` and
`TestACommitBelowTheEvidenceIsSentOnlyAfterAReadBarrier`.

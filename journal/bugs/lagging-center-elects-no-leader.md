# Five replicas elect no leader if the only one with links to a majority lags

**Found by** a model tester of recorded histories, in 1 of about 110 random lasting faults. Release 68348cc5 shows it too.

**How it showed.** The leader and one follower crashed. Of the other three, two had no link to each other, and the third lacked the last entries.
In 3 of 3 runs there was no leader for the 70 s observed, and the run continued 1.0 to 1.3 s after the link had returned. If the other two lagged instead,
it continued within 1.1 s.

**Cause.** Both refused the third one their vote, because their logs were longer, and each of them reached only two of five voters. Raft messages
were not relayed, and only a leader sends entries. Three replicas cannot show it, since any two with a link can elect one.

**Fix.** A voter that has had no leader for 1 s, and reaches a quorum that would not elect it, sets `is_relay` in its status. Peers without a leader then send
it a copy of each message, which it passes on unchanged. The greatest log wins that election. Its holder uses no relay as the leader, so it sends the missing
entries to the center over their direct link and steps down after 1 s. The center then wins. To Raft and the sessions, a relay is a network that delays
and duplicates, so no rule for votes, logs or rollbacks changed. The recipient ignores a removed server, as the transport does. A group of three voters never
relays. See `internal/storage/consensus/relay.go`.

**Other options.** Neither was implemented.

- The center could fetch entries from a peer without a leader. That needs a second way to append, with its own proof, and further cases for a diverged log, a
  truncated log and configuration entries. A real leader already handles all of them.
- A leader could keep using the relay. All entries would then pass through one follower twice, and the leader would depend on it.

**Cost.** The peer protocol has two new fields, and a server that lacks them neither relays nor uses a relay. The election takes one more term. On real processes the
run advanced after 3.1, 3.1 and 3.2 s, and after 3.3 and 3.4 s if the three servers were also restarted. Without the lag it took 1.0 s. The replica cannot tell
why an election is slow, so peers send the copies even if all links work, until there is a leader.

**Tests.** `TestFiveReplicasElectALeaderIfOnlyALaggingOneReachesAMajority` and `TestARelayWithADivergedLogBecomesTheLeader` fail without the fix, as do 28 of
100 seeds of `TestCommitsResumeAroundALaggingCenter`. With it, these seeds passed:

| Test | Seeds | Relayed votes |
| --- | --- | --- |
| `TestCommitsResumeAroundALaggingCenter` | 800 | 352 |
| `TestSeedsWithFaultsDuringRelayedElections` | 1,000 | 3,172 |
| `TestSeedsWithMembershipChanges` | 2,000 | 2,924 |
| Disk faults and corruption | 400 | 854 |

**A one-way link.** A model tester of this fix stalled it for 25 s: the center heard a lagging voter that could not hear it, counted that
vote, and never relayed. One live voter with a greater log now suffices
(`TestALaggingCenterRelaysAlthoughItHearsAVoterThatCannotHearIt`).

**A slow link** and **a restart** needed [further fixes](relayed-elections-repeated.md).

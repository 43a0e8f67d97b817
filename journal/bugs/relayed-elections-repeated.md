# Relayed elections repeated on a slow link

**Found by** a model tester of [the relay](lagging-center-elects-no-leader.md).

**How it showed.** The only replica with links to a majority lagged by 3 MB, and received 4 Mbit/s. A new term began every 2.5 s, and the run had not advanced after
100 s in 3 of 3 runs. With a stable leader it took 18 s. At 2 Mbit/s the relay received 57 MB in 240 s.

**Cause.** An interim leader has 1 s, in which Raft repeated its probe of 512 KiB ten times. The relay began the next term before those appends had arrived, which made them
obsolete, and the appends of that term queued behind them.

**Fix.** Entries that arrive restart the relay's timer. Its delay doubles, up to 32 s, in each term in which entries of an earlier term arrive, and returns to 1 s
at a commit. A leader also probes its relay without entries, so that the answer is in time, and it sends a whole window once. On real processes the run advanced after
16.6 and 17.4 s at 4 Mbit/s, and after 33 s at 2 Mbit/s.

**Failed attempts.** Both passed the scripted tests and the case on real processes, and made some simulation seeds send appends without end.

| Empty appends to a relay | Seeds | Cause |
| --- | --- | --- |
| Whenever it is probed, until the leader's first commit | 2 of 300 | A reordered answer returned Raft to probing, which emptied the window that it had just built. |
| Until its log matches above index 0 | 3 of about 730 | The same server later joined on an empty disk, which matches at index 0. |

Now the rule applies only to the Raft id that relayed, and ends at its first acceptance. Empty probes for all followers were not tried: one that refuses entries because of
its backlog would get a whole window at each heartbeat. Nor was keeping the interim leader, which needs an exception to Raft's check of the quorum.

**A restart.** Another model tester found that after a restart the relay preceded a direct election, which must wait for the check for rollbacks. Progress took 4.8 to
5.0 s instead of 3.8 to 4.0 s. A replica now relays only 0.5 s after the end of that check.

**Cost.** The relay's first entries take one more round trip. After a restart it relays from 2 s on, instead of from 1 s, so such a
start takes 5.8 to 5.9 s instead of 5.2 s, in three alternating runs. The delay
also outlasts the slow link: once that had healed, a model tester measured 1.1 to 14.6 s until progress in ten trials, against 2.2 to 6.4 s before.

**Tests.** `TestARelayBecomesTheLeaderIfEachAppendTakesSecondsToReachIt`, `TestAnInterimLeaderDoesNotRepeatEntriesThatAreInTransitToItsRelay`,
`TestALeaderRebuildsItsFormerRelayOnAnEmptyDisk` and `TestARelayLeavesTimeForADirectElectionAfterARestart`.

# A leader that received only small packets stopped every run

**Found by** a model checker of the promises for the coordinator, and by a model tester for the leader of any shard.

**How it showed.** Packets above 1,400 bytes to one leader were dropped. No step was saved, and the cluster was healthy.

**Cause.** All that a leader needs from its followers is small, so it kept its quorum, although no record could reach it.

**Fix.** Every stream between servers begins with 9 KiB of padding, and a report repeats it every 2 s on the socket of the heartbeats. TCP
then stalls them too, and the existing rules for a broken link elect another leader and report the server.

**Rejected, without a trial.** A handover on the workers' complaints would let broken workers move a healthy leader.

**Cost.** 4.6 KB/s from each server to each other, and 9 KiB for each stream that is opened.

**Test.** `TestRunAdvancesWhenTheCoordinatorReceivesOnlySmallPackets`.

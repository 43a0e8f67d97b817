# A relay that knew no leader held its workers' records forever

**Found by** a model tester of large clusters. With 160 workers, a server that its peers could not connect to kept relaying sessions, and no
step was saved for as long as that lasted.

**Cause.** The relay's stream to the shard's leader waited for a leader without a deadline, and the workers waited for the relay without
one.

**Fix.** Once that stream has failed to open for 1 s, for any reason, the relay returns every save at once. A worker also sends a shard's
records directly for 90 s if the relay has answered none for 10 s. In both cases it names the relay in `last_error`. Sending a
record again repeats no call.

**Rejected without being built:** not selecting a relay that knows no leader. During a failover all relays briefly look like that, and every
worker would connect to the new coordinator.

**Cost.** A shard that saves nothing for 10 s gets the waiting records twice, and a connection from each of their workers.

**Tests.** `TestSaves_AreReturnedWhileTheStreamToTheLeaderDoesNotOpen`, `TestSessionSave_IsSentToTheLeaderIfItGetsNoAnswer`.

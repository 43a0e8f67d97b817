# One worker that could not open new connections stopped the run

**Found by** a model tester of large clusters. A firewall dropped one worker's SYNs and kept its established connections. Its steps stayed
in phase `saving`, and the run stopped at 162 of 600 steps without an error.

**Cause.** Saves, fetches and lookups use a second connection, which is opened on first use. Probes and heartbeats use the first, so the
path looked healthy and the dial was repeated forever. Servers open their further connections in the same way.

**Fix.** A call of any traffic class uses the control connection once its own has failed to open for 2 s while the control connection is
open. The wait belongs to the connection, so calls with shorter deadlines benefit too. The worker reports the fault in `last_error`, and a
result that stays unsaved for 10 to 20 s becomes the run's current failure, with its worker's name.

The same stall follows if connections open, and then drop large packets. A worker reports this once three in a row have stopped answering
while they carried records, which takes about 13 s. Unless most workers are affected, its steps are repeated elsewhere, and it gets no task
for a minute. With such a firewall rule on one of four workers, a run of 600 steps completed with 619 calls.

**Rejected without being built:** requeuing every result that stays unsaved. In a crowd no later step is saved, so the coordinator cannot tell a
broken worker from a slow shard, and would pay twice for the latter.

**Cost.** Until its stream ends, bulk data shares a connection with heartbeats. `WorkerMessage` has two new fields.

**Tests.** `TestConnection_UsesTheControlSocketWhileNoOtherCanBeOpened`, `dispatch/lost_test.go`.

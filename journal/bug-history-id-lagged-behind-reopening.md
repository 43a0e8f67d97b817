# A scan sent records under the history id from before a reopening

**Found by** a model that read the [previous fix](bug-reads-join-two-histories.md).

**Symptom.** An export that began or resumed just after an election or rollback of a shard could report a false rewind, or miss the rollback.

**Cause.** The id comes from the lineage of shard 0, which lists a reopening one commit after the shard has begun to save again. The id was also
computed before the scan had opened its streams, which can take as long as an election.

**Fix.** A scan already reads the lineage of each replica that serves it, after it has opened the stream. If one has an opening that the id does not
reflect, the scan waits until shard 0 lists it, and computes the id again. If that differs, the request gets 503 before any record of that stream, and
the client's retry has the right id. `/undelivered` does the same at its end.

Three readers scanned each newest step of a run with 6 shards, while servers were killed or stopped 24 times. Each id was then compared with the final
id of its step. The old and new programs ran alternately.

| Program | Scans in each of three runs | Ids that changed afterwards | Requests that got the 503 |
| --- | --- | --- | --- |
| Before | 4,506, 4,517 and 4,493 | 9, 17 and 16 | 0 |
| After | 4,539, 4,471 and 4,352 | 0 | 10, 11 and 9 |

These were elections. A rollback in that window was not produced on real processes.

**Rejected on paper.** Another id for as long as a reopening is unlisted. A server that stops hands over all its shards at once, so the coordinator
often ends between a reopening and its listing, and exports would report a false rewind after ordinary restarts. A 503 without a time limit
would make a run unreadable if its load had ended.

**Cost.** None unless a shard has been opened since the id was read. The scan then needs a quorum of shard 0 again, and waits for up to 2 s.

**Tests.** `TestAScanSendsNoRecordUnderTheIDFromBeforeAReopening` and `TestAScanOutlastsAReopeningThatKeptItsSteps`.

**Remaining.** If the coordinator fails before it lists the reopening, or needs over 2 s, the scan continues under the old id. An exact id needs the
shard to store its first unsaved step when it reopens. `TestAScanNoticesAReopeningThatShardZeroNeverLists` is expected to fail.
So is `TestAScanKeepsItsHistoryIDIfShardZeroListsAReopeningLate`, which shows the false rewind.

**Failed attempt.** Refusing the scan when the wait ends passes that test, and fails `TestAScanOutlastsAReopeningThatKeptItsSteps`. No reader can pass
both. While the reopening is unlisted, the shards give the same answers in the two tests, which differ only in the first unsaved step that the coordinator
holds in memory. After a failover, the new generation hides the reopening, so there is not even a wait. A fix must store that step with the reopening, and
have the next generation inherit it. That changes the log's commands, the record store and the load, and was not attempted.

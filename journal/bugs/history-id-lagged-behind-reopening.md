# A scan sent records under the history id from before a reopening

**Found by** a model that read the [previous fix](reads-join-two-histories.md).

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

**What that left.** If the coordinator failed before it listed the reopening, or needed over 2 s, the scan continued under the old id. Refusing the scan when the
wait ended only moved the error: while the reopening was unlisted, a shard that had kept the selected steps and one that had saved them again gave the same answers.
They differed only in a step that the coordinator held in memory.

**Final fix.** The shard knows that step itself: it is the one after its own lowest clock when it applies a reopening while sealed. It now stores that **branch
point** in its lineage, in the batch of the reopening, so the point precedes every record that it concerns. The id is the last generation that began below the last
step, changed by each shard's branch points in that generation. The wait, its polling and the coordinator's copy of the step are gone. A later generation cannot
hide a point, because it stays in its own generation's entry.

A replica that has reached the last step has all points that matter, so any such replica may answer. One that has not is replaced by a quorum read. Only a
command with `stores_branch_point` adds a point, or replicas that replay an older log at different times would differ. Ids of older runs are unchanged.

**Tests.** `TestAScanSendsNoRecordUnderTheIDFromBeforeAReopening`, `TestAScanOutlastsAReopeningThatKeptItsSteps` and
`TestAShardStoresWhereASealedReopeningMayHaveBranched`.

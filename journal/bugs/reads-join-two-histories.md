# Exports, scans, reads and backups joined two histories across a rollback

**Found by** a model tester of recovery, with replaced disks and a nondeterministic model.

**Symptom.** An export exited with 0, although one of its steps was not computed from the step before. A backup did the same, a scan with
`allow_unsaved` had one `Outstep-History` for two histories, and a refused record was served once another shard stopped.

| Cause | Fix |
| --- | --- |
| A server that moved a scan to another replica compared only the rewind. | Each batch names the last generation that may have saved its records, and a change aborts the response. |
| The pages of `/undelivered` were not compared. | The route compares the history again at its end. |
| A fork read its origin's states, totals and messages in unrelated requests. | Its first and last read must have one history (`TestAForkRefusesMessagesOfAnotherHistoryThanItsStates`). |
| `allow_unsaved` left the generation out of the header. | The header always has it. |
| A backup compared only generations, but a shard can also save steps again after a reopening. | A reopening below the backup's last step fails it, unless the run was stopped and saved nothing. |
| A shard without a leader was left out of the comparison. | No shard is omitted. |
| A shard that lost only steps which the coordinator had not seen saved them again in the same generation. | A reopening lists the shard's first unsaved step, and changes the history id of each selection that includes it. |

A stream without any batch no longer counts as one of another history.

**Failed attempts.** Omitting a shard until an inconsistency was known missed a shard that went down first, and every canceled run. The other
disks are then the same as in a plain outage, so only a refusal in both cases is correct. Using a reopening's `min_step` would fail exports of
the latest step at ordinary elections, because the coordinator's clocks lag. The shard's own lowest clock falls only in a rollback.

The id [lagged behind a reopening](history-id-lagged-behind-reopening.md) at first.

**Cost.** An election in any shard can restart the backup of a running run, as a failover already did. A scan of unsaved steps cannot resume across an election.
While no replica of one shard answers, the records of the other shards get 503 too. One replica without a quorum is enough.

**Tests.** `TestScanFailsIfEveryShardChangesItsHistoryMeanwhile`, `TestAScanNamesTheLastGenerationThatMayHaveSavedItsRecords`,
`TestScansOfTwoHistoriesHaveDifferentHistoryIDs`, `TestARefusedRecordStaysRefusedWhileTheOtherBranchIsDown` and
`TestABackupFailsIfItsStepsMayHaveBeenSavedAgainOrTheModelChanged`. The backup's bug depends on timing, and did not show again on real processes before the fix.

`TestMixedHistoriesStayUnreadableWhileAShardIsDown`, `TestAPointReadNeedsOneReplicaOfEveryShard` and
`TestTheHistoryIDChangesIfAReopenedShardSavesASelectedStepAgain` cover the last two rows. The last row was not reproduced on real processes.

**A fault case changed.** `reads_without_a_majority` required a record while another shard had no replica at all. A server cannot tell that
state from a mixed history, so the case now requires 503 there, and 200 after the restart. Its reads without a quorum are unchanged.

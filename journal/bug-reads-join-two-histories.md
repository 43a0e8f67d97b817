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
| A shard without a leader was left out of the comparison. | No shard is omitted once the server has seen an inconsistency, or the coordinator has paused the run for one. |

A stream without any batch no longer counts as one of another history.

**Still open.** Until the coordinator has compared the shards, which it never does for a canceled run, a server that has not seen the
inconsistency serves the remaining shards' records (`TestMixedHistoriesStayUnreadableWhileAShardIsDown`). It cannot tell that case from
a plain outage, in which those reads must work. Scans do not compare reopenings, so they miss a rollback of only steps that the coordinator had not seen.
Comparing them would fail exports of the latest step at ordinary elections.

**Cost.** An election in any shard can restart the backup of a running run, as a failover already did. A scan of unsaved steps cannot resume across a failover.

**Tests.** `TestScanFailsIfEveryShardChangesItsHistoryMeanwhile`, `TestAScanNamesTheLastGenerationThatMayHaveSavedItsRecords`,
`TestScansOfTwoHistoriesHaveDifferentHistoryIDs`, `TestARefusedRecordStaysRefusedWhileTheOtherBranchIsDown` and
`TestABackupFailsIfItsStepsMayHaveBeenSavedAgainOrTheModelChanged`. The backup's bug depends on timing, and did not show again on real processes before the fix.

`TestTheHistoryIDChangesIfAReopenedShardSavesASelectedStepAgain` is expected to fail.

# A backup that overlapped a model change restored the new model at the old model's steps

**Found by** a model tester of the operator's tools, with a slow download.

**Symptom.** A backup began at step 20. Meanwhile the run paused at step 60, got another model and resumed. The restored run had no pause step, and computed
steps 21 to 60 with the new model, although its status attributed them to the old one.

**Cause.** The records are from the backup's beginning, but the settings were from its end.

**Fix.** A model change fails the backup, which the command then repeats. A restore takes the pause step from the header if the original has reached it
and the records have not. For older files, it also takes the header's model if no record follows the change. An older file with records on both sides of
the change keeps the new model, because some may be that model's.

**Cost.** One repeated backup.

**Tests.** `TestABackupFailsIfItsStepsMayHaveBeenSavedAgainOrTheModelChanged` and `TestARestoredRunHasTheModelAndPauseStepOfItsRecords`.
The tester's reproduction took the aborted download for a backup. It passed once it was adapted to repeat the backup, with its checks unchanged.

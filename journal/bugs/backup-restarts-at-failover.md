# A backup starts again after a failover

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** The backup of a running run is aborted at its end if the run has advanced under a new leader meanwhile. The command
then starts again.

**Cause.** A new leader looks like a rollback, after which a step that the backup has read may have been saved again with another
response.

**Still open.** Telling the two apart needs a second reading of the steps above the new generation's `min_step`. That was not
tried. The abort costs time, and keeps a file from [joining two histories](reads-join-two-histories.md).

**Test.** `TestBackupContinuesThroughAFailover` is expected to fail.

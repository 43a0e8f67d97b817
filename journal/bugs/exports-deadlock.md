# Two exports of a stopped data directory deadlocked

**Found.** A model tester of the workflow passed two exports to `diff` by process substitution.

**Cause.** The export that had started the servers waited for the other to end, whose consumer waited for the first.

**Fix.** After a second, the first passes its locks to a detached process that exits with the last reader. The servers then exit as
they do after a killed owner. Closing standard output early was rejected, because a consumer may wait for the exit status.

**Test.** `TestExportOfAStoppedDirectoryEndsWhileAnotherIsBlocked`.

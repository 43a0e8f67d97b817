# An upload filled the disk of a server that was down meanwhile

**Found.** A model tester of the fixes stopped the server with the smallest disk during a restore.

**Cause.** Only the servers that answered the latest poll were checked.

**Fix.** An absent server's last status counts.

**Remaining.** A coordinator that has never heard from the server cannot check it.

**Test.** `TestStagingStopsWhileEveryDiskCanStillFlushIt`. `TestALargeUploadIsRefusedWhileADiskHasNeverBeenMeasured` is expected to fail.

# The settings of many runs made one message to a worker very large

**Found.** A model tester of large clusters noted it from reading. In a unit test, 100 runs with 64 KiB of `params` gave one
message, whose transfer on a slow link would outlast the lease.

**Cause.** Only inputs counted toward the size of a message.

**Fix.** Settings count too.

**Test.** `TestTheSettingsOfManyRunsAreSpreadOverMessages`.

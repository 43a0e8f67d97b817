# A blocked stderr kept outstep run from restarting a crashed process

**Found.** A model tester of the workflow noted it from reading. With a full pipe as stderr, killed workers stayed down.

**Cause.** The supervisor logs before each restart, and only servers and workers buffered their logs.

**Fix.** `outstep run` uses the same buffer.

**Test.** `TestRunRestartsCrashedWorkersWhileItsStderrIsBlocked`.

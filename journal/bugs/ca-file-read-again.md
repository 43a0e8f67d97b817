# A briefly absent CA file broke the link to a new server until a restart

**Found.** A model tester of the operator's tools removed the file for 3 s during `cluster add`.

**Cause.** It was read for each new address, and the failed connection was kept.

**Fix.** Each process reads it once, at startup, as documented.

**Test.** `TestCAFileIsReadOnlyAtStartup`.

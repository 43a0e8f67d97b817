# A brief read error at startup halted an intact store until the next restart

**Found by.** A model tester with a file system whose reads fail.

**Symptom.** All servers started while reads of tables returned EIO for 3 s. The shard then stayed down.

**Cause.** A store that could not be opened waited for a checkpoint of a peer, and was never opened again.

**Fix.** Each attempt to replace such a store first opens it again. If that works and the log has its last entry, it continues as a
checkpoint of itself.

**Rejected.** Exiting on EIO would turn a permanently bad sector into a crash loop beside intact peers.

**Test.** `TestRepair_StoresOpenOnceTheReadErrorsOfTheirStartHaveEnded`.

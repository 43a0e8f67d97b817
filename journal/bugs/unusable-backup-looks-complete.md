# A truncated or contradictory backup looked complete

**Found by** a model tester of the HTTP API, and by reading the restore.

**Symptom.** Over HTTP/1.0, a backup that its server aborted ended like a complete one. `backup` and `restore --check` passed a file with valid
checksums that `restore` refused.

**Cause.** The route lacked the refusal of HTTP/1.0 that the other streams have. The commands checked only checksums.

**Fix.** The route refuses HTTP/1.0. The commands read the file with the restore's own reader. The remaining routes send one JSON value, which
does not parse if it is truncated.

**Cost.** `backup`, `restore` and `restore --check` each decode the whole file once on the user's machine. The time was not measured.

**Tests.** `TestABackupIsRefusedOverHTTP10` and `TestCheckFileRefusesWhatARestoreRefuses`.

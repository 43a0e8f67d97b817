# A key in the path or host of a model URL is stored

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** The key is in the logs of the replicas and in backups, and `/spec` serves it.

**Cause.** Only the user information and the query are searched for credentials.

**Still open.** Ordinary endpoints have generated ids in their hosts and paths, so refusing those would break working scenarios.
No fix was tried. `worker://NAME` keeps a whole URL on the workers.

**Test.** `TestKeyInThePathOfAModelURLIsNotStored` is expected to fail.

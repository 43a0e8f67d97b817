# A key in the path or host of a model URL is stored

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** The key is in the logs of the replicas and in backups, and `/spec` serves it.

**Cause.** Only the user information and the query are searched for credentials.

**Fix.** `submit` and `run` refuse a URL whose host or path has a long generated value with a provider's prefix, or after a name such as `token`. The
error advises `worker://NAME`. The client checks this, and only for a URL that the run lacks, so that existing runs and their backups keep working.

**Found in the fix.** `submit --check` has no cluster to ask for the saved URLs, so it skipped this check and accepted what `submit` refused. It
now assumes a new run. That alone would make the Slurm script refuse to continue an earlier release's run, as it already did for a template that
only an earlier revision accepts. So the script passes the new flag `--existing` if the run has a backup or a cluster.

**Tests.** `TestSubmitCheckRefusesAKeyInTheModelURLOfANewRun`, `TestKeyInThePathOfAModelURLIsNotStored` and `TestHasEmbeddedKey_TellsKeysFromEndpointIDs`.

**Remaining.** A bare generated key has the same form as the id of an ordinary endpoint, which scenarios may contain.
`TestKeyThatLooksLikeAnEndpointIDIsNotStored` is expected to fail.

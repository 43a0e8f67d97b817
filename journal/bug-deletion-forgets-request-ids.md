# A repeated delete removed the next run of that name

**Found.** A model tester of the fixes lost the response to a `delete` or `submit`, and let another client replace or delete the run
before the retry.

**Cause.** Request ids were only in the catalog entry, which the deletion removed.

**Fix.** The coordinator keeps those of the latest deleted run of each name.

**Remaining.** They are in memory, so a failover between the attempts still forgets them. The command is safe from the repeated
deletion even then, since it names the uid.

**Test.** `TestRepetitionAfterADeletionChangesNothing`.

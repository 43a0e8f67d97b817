# A repeated delete removed the next run of that name

**Found.** A model tester of the fixes lost the response to a `delete` or `submit`, and let another client replace or delete the run
before the retry.

**Cause.** Request ids were only in the catalog entry, which the deletion removed.

**Fix.** The deletion's id is saved with the deleting state. Before the entry is removed, its ids move to the roster, which every
coordinator reads, and which keeps the last 4,096.

**Failed attempt.** The first fix kept them in memory, so a failover between the attempts still forgot them.

**Cost.** One more log entry for each deletion, and up to 32 KiB in each write of the roster.

**Tests.** `TestRepetitionAfterADeletionChangesNothing` and `TestRepetitionAfterADeletionAndAFailoverChangesNothing`.

# A rollback of shard 0 lost a model change unnoticed

**Found by** a model tester of the recovery procedures.

**How it showed.** A run changed from model v1 to v2, and agents of shard 1 advanced. Shard 0 then returned to before the change. The run
claimed that v1 had computed everything, and a v1 fork with reuse saved 30 responses of v2.

**Cause.** Only shard 0 recorded the change, and calls continued as soon as it was committed.

**Fix.** As for `param_changes`, a model change waits for the load, and its calls wait until every shard lists a later reopening of shard 0.
The lineage check then finds the rollback, and demands a rewind.

**Cost.** The first calls of the new model wait for two more commits.

**Test.** `TestModelChangeCoversEveryCallOfThePreviousModel`.

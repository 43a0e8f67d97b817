# Changing the step at which a run stops

A run that proved too short could only be forked under another id, and the id is part of every model request. A plain pause left clocks
from 42 to 100, so a change of code had no single step. Five things held the last step: the catalog, each shard, the scoreboard with its
dispatcher, each standby, and the idle paths, which the coordinator cuts there to bound its memory. Workers and the stub never read it, and a
record stores its whole idle period, so saved data needs no change. These options were compared by argument; only the chosen ones were built.

## Extension

| Option | Problem |
| --- | --- |
| Shards ignore the last step | They use it to evict a finished run and to acknowledge late duplicates, and a shard without agents reports it as its clock. |
| Extend the shards, then raise the scoreboard's limit | The cut paths are gone. A shard that is rolled back and reopened within the generation would also acknowledge and drop every later record. |
| Drain the run's calls, then reload it alone | The run stands still for its slowest call, up to `model.timeout`. |
| **Save the catalog entry, then load the run in a new generation** | For an unfinished run the coordinator restarts, which delays the other runs too. |

`OpenRun` carries the last step, so there is no separate protocol to interrupt: any later load finishes the extension. The restart is the
failover path, which already keeps the calls in flight. A completed run has none and needs no restart.
[Reloading one run](reloading-one-run.md) has since replaced the restart.

Four consequences were easy to miss:

- The catalog is briefly ahead of the shards. A shard therefore answers "not saved" for a step past its own end, where it answered "invalid".
- A completion waits for a barrier, and an extension can arrive meanwhile. The completion is decided again after the barrier.
- A standby may predate the extension. `Mirror.Finish` refuses it, and the run is loaded from its shards.
- A backup that spans an extension would have a header and a trailer that `restore` refuses. It now starts again.

## Pause step

The first idea was a test in the dispatcher before each start. That adds to every call's cost, and misses idle steps and predictions. But
the scoreboard already stops all three at its last step, so a pause step only replaces that number, and an ordinary run executes nothing new.

Accepting only steps above the highest clock would have been simplest, but refuses the natural request for a paused run, its `max_step`. So
released steps are taken back. A step that ever had a call in this generation cannot be: a worker that has lost its lease may still reach the shard.

A lost worker can also return with a call for step N+1 from an earlier generation, after the model has changed at N. A recheck would accept it,
because it allows the previous model up to `max_step + 1`. A change at the pause step therefore records no previous model.

## Tests

`TestSeedsWithExtensionsAndPauseSteps` sends both requests every 0.1 to 1 s among all faults of the fixed cluster. It is a separate script, so the
other seeds keep their executions.
Its first 600 seeds failed three times, which showed two more bugs. With both fixed, 900 pass.

- A shard that has all its steps acknowledged any record, as a duplicate. Rolled back to before an extension, it made workers forget paid
  results. This was foreseen, and wrongly dismissed as part of the rollback's loss. The shard now does so only for generations in its lineage.
- The audit of a completed run reads the shards one by one. An extension that began and completed between two reads looked like a rollback.

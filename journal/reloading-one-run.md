# Reloading one run

## Problem

Five events ended the coordinator's core for the sake of one run: an extension, a first `follows` of a lagging agent, idle paths above their
budget, 1,024 reopenings and a rollback. Each needs a new generation, and workers gave up a generation only with their sessions. So every worker
reconnected, and every run was loaded again. The cost grew with the number of runs, and so did the frequency.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| End all sessions, but keep the core | Every call of every run is still rechecked. |
| Remove the run and add it again, with workers announcing its calls | It needs a second kind of announcement, and a second way to reconcile the ledger. |
| Let the run's calls finish first | The slowest call sets the delay, and a hung one blocks the extension until its timeout. |
| Open the new generation without telling the workers | A shard acknowledges and ignores a record of the old one, so its worker would forget a paid result. |
| **Keep the dispatcher's calls and ledger, revoke the generation on the workers, and wait for a barrier** | Chosen |

The dispatcher already knows every call, so it only demotes them to calls that need a recheck.

## Details that the first sketch lacked

- The acknowledgment of a record that was sent before the revocation can arrive after the recheck. It now counts only for the generation in which
  the record was sent.
- A record can be saved, and seen by the coordinator, before its worker has the acknowledgment. That worker would hold the result forever, so it lists
  every revoked result, and the coordinator cancels those that it no longer knows.
- A load used the run's current settings. An extension between its opening of the shards and its scoreboard would have given the two different last
  steps. A load now keeps the settings with which it began, and is replaced if they are outdated when it ends.
- The first simulation runs panicked on the report of a canceled call, because only the agents of attached calls had been allocated again.

Extending a completed run had also ended the session of each worker that had served it, since the input codec's table is valid for only one
generation of a run. Both sides now empty the table when a run's generation changes.

## Rollbacks

A rollback at first still ended the core, on the guess that no barrier may delay the fencing of a wrong history. That was wrong: a new core also waits for an election or
a reconnection before it opens the shards, and the sealed shard saves nothing meanwhile. So it now aborts the load. Unlike other reloads, that happens before the next event,
because the scoreboard may have applied half of a feed message.

## Panics

A panic in one run's scoreboard ended the server with its replicas, and the next coordinator would load the same run. At first the driver discarded the core, since the run
shares counters and queues with the others, and the next core paused the run. That cost the other runs a failover, and a night to the run whose panic would not have recurred.

| Option | Objection |
| --- | --- |
| Recover around each event and decision | The rest of that message or decision belongs to other runs, and would be lost. |
| Recount the shared counters from the calls | It repeats every invariant of the dispatcher in code that almost never runs. |
| **Recover around each unit of one run's work, and reload the run** | A panic within the few functions that update shared counters or a ledger must still end the core. |

The tasks of an aborted run are withdrawn from the decision as unbilled cancellations. The third panic within an hour pauses the run. Only the server contains
panics, so that no test hides one.

As a single check, random panics were planted in nine functions of the simulation, over 500 in all. They found one bug, in the abort of a run that was not loaded.

With a panic planted in a real server, the other run completed with exactly one call a step and passed `verify`. But a `resume` of the paused run
panicked before its reply, so the command repeated it for 30 s, and each attempt restarted the core. A run is now loaded again at most once a minute.

The list of such runs is not saved, so each server that becomes the coordinator may panic again. A saved mark would have to be cleared by the upgrade that
fixes the bug. A panic in the code that all runs share has no tag: the servers survive it, but scheduling restarts for as long as it recurs.

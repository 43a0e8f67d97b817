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

A rollback still ends the core. It concerns every run on that shard, and no barrier may delay the fencing of a history that is known to be wrong.

## Panics

A panic in one run's scoreboard ended the server with its replicas, and the next coordinator would load the same run. Recovering in place is unsafe,
because the run shares counters and queues with the others. So the driver discards the core, which costs the other runs one failover without an election.
The code that works on one run, which now includes its reports, starts, timers and ledger, tags its panics, and the next core pauses that run without loading it. A panic during a load needs no new core.

With a panic planted in a real server, the other run completed with exactly one call a step and passed `verify`. But a `resume` of the paused run
panicked before its reply, so the command repeated it for 30 s, and each attempt restarted the core. A run is now loaded again at most once a minute.

The list of such runs is not saved, so each server that becomes the coordinator may panic once. A saved mark would have to be cleared by the upgrade that
fixes the bug. A panic in the code that all runs share has no tag: the servers survive it, but scheduling restarts for as long as it recurs.

# Which steps may still change their params

A resubmission may change `param_changes` only above every step whose request may have been sent. A coordinator knows its own tasks,
but not those that a predecessor gave to a worker that has since died. These options were compared by reasoning; only the last was built.

| Option | Cost |
| --- | --- |
| Save the highest step before sending it | A commit on the critical path of each step, also in runs without `param_changes` |
| Always close up to the lowest clock plus the skew limit | Up to 64 steps are refused needlessly, also at a pause step |
| Track the coordinator's own tasks, and bound the earlier ones at each load | One comparison for each task |

An ordinary call reads only saved states, so a predecessor sent at most the highest clock plus 1. With prediction, only the skew limit
bounds it. The pause step caps both, which leaves the step after a pause open, even after a restart.

Four events make that bound too low at a later load: a pause step that is set below it, turning prediction off, a rewind and a restore.
Each therefore saves the bound in `Run.closed_step`.

A wrong guess: the bound first included the end of every idle period, in case a call had followed idle steps that were derived and never
saved. The scoreboard releases no call before its input is saved, so that was unnecessary.

If all shards return to an older state together, or a backup's original continues, nothing records what was sent. A step can then be
requested with other params, but under another `Idempotency-Key`, which includes a digest of the body.

## A rollback of the catalog alone

Shard 0 holds the catalog, so its rollback can lose a change of params while other shards keep steps that were computed with it. If none of
those steps depended on a lost one, the load accepted the cut, and the run continued with the former params: it equaled no lockstep run. This
was found by reading, and reproduced by `TestRollbackOfAParamChangeRewindsTheStepsThatUsedIt`.

| Option | Assessment |
| --- | --- |
| Store a digest of `param_changes` on every shard | A new on-disk field and a new check. |
| Restart the coordinator, as for an extension | A new generation exposes the rollback, but every run is loaded again, and more steps close. |
| Reopen shard 0, and wait until every shard lists that | Chosen. It takes two more commits, and the check of lineages already finds a lost reopening. |

The changed steps first waited under a hold. That also stopped the earlier steps, and it did not stop a recheck, which could save a result of
a rolled-back history under the params that were being replaced. They now wait under a lower last step, as for a pause step.

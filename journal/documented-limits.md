# Which documented limits are bugs

A model collected every limit that the documents, the journal and the code's comments admitted, and those that its testers had seen in the
dashboard. Each was then compared with the [guarantees](../docs/reference/guarantees.md). A verdict of "fixed" rests on the linked entry and its test.

## Known issues

The [README](../README.md#known-issues) lists the limits that are open bugs. Each has a `bug-` entry here, which names its expected failure.

## Design that breaks no promise

| Limit | Reason |
| --- | --- |
| Servers exit as diverged after a majority was lost or rolled back | Two histories have saved steps. Choosing one automatically would discard the other. |
| Replicas that differ without a majority are not repaired | Nothing shows which is right, and a guess could discard the only correct copy. |
| Two of five servers can stop or lose a shard of three replicas | The promises count a majority of replicas, and `set-replicas 5` raises it. |
| The survivor of a lost majority loses its disk too | Every disk of the shard is then lost. |
| A rewind discards valid steps above the common one | It follows the loss of a majority, and the operator confirms the count. |
| Workers ignore a new cluster at other addresses | Otherwise a second cluster could take the workers of the original. |
| A failover takes seconds above the peak rate | It costs only time, and the page on failures links the measurement. |
| After all disks are restored, an unknown worker's running calls are repeated | The guarantees allow repeated calls after a rollback, and from a worker without a coordinator. |
| A slow disk causes an election, or sets the pace for a minute | The run keeps advancing. |
| After `recover`, two survivors save steps on two disks | A majority was lost, the operator chose to continue, and the status is degraded. |
| A decommission waits for `--healing-delay` if its target fails | The run advances, and the old replica stays until then. |
| One token permits everything, including any model URL, and nothing is encrypted at rest | The security page promises none of these protections. |
| A second rebuild deletes the damaged store that the first one kept | An intact store had replaced it, and keeping all would fill the disk. |
| A step that reads its own run gives wrong results | The first promise requires that a step depends only on its request. |
| Revision 0 takes the cell `FALSE` for true | A run keeps its rules, or its saved steps would differ from lockstep. |
| Each slot can hold a record, and `verify` holds the undelivered messages | The resources page states the first, and no limit is promised for the second. |
| A crash, or a killed `verify --rerun`, overcounts spending | A budget is an upper bound, so a call of unknown outcome must count. |

## Refuted

| Limit | Reason |
| --- | --- |
| A reopening that is delivered twice gives two histories one number | By reading: each number is sent in one gRPC request, which is not retried, and TCP delivers no duplicate. |

## Fixed

| Limit | Entry |
| --- | --- |
| A restart forgets damage or dropped keys | [restart-forgets-corruption](bugs/restart-forgets-corruption.md) |
| A copy of a cluster changes the original | [recovery-of-a-copy-removed-original-servers](bugs/recovery-of-a-copy-removed-original-servers.md) |
| A damaged log keeps a server from starting; after EIO it still exits, as documented | [bad-sector-discarded-later-log-entries](bugs/bad-sector-discarded-later-log-entries.md) |
| A scan with `allow_unsaved`, or a backup, joins two histories | [reads-join-two-histories](bugs/reads-join-two-histories.md) |
| `restore --check` passes a file that `restore` refuses | [unusable-backup-looks-complete](bugs/unusable-backup-looks-complete.md) |
| An export reports a false rewind | [export-reports-false-rewind](bugs/export-reports-false-rewind.md) |
| Usage names beyond 256 are dropped; runs of earlier releases keep that limit | [usage-names-dropped](bugs/usage-names-dropped.md) |
| A failing run slows others at its URL | [failing-run-slowed-others](bugs/failing-run-slowed-others.md) |
| An outage is blamed on one step | [outage-blamed-on-step](bugs/outage-blamed-on-step.md) |
| A row of totals becomes an agent | [totals-row-became-an-agent](bugs/totals-row-became-an-agent.md) |
| Cached tokens hide a truncation | [mildly-truncated-prompts](bugs/mildly-truncated-prompts.md) |
| The dashboard shows one agent's values under another | [dashboard-showed-another-agents-values](bugs/dashboard-showed-another-agents-values.md) |
| A fork is refused once its origin's id is reused | [fork-accepts-other-origin](bugs/fork-accepts-other-origin.md) |
| SIGSTOP stops no calls | [sigstop-kept-calling](bugs/sigstop-kept-calling.md) |
| Honest token counts are taken for truncation; a constant count still needs `skip_truncation_check` | [numbers-taken-for-truncation](bugs/numbers-taken-for-truncation.md) |
| `serve_steps` fails beside other flags or an event loop | [python-own-flags-and-event-loop](bugs/python-own-flags-and-event-loop.md) |
| NumPy scalars pause a run | [python-numpy-values](bugs/python-numpy-values.md) |
| The dashboard's search, lists, percentages, history, large values and escaping are wrong | [dashboard-controls-and-lists-were-wrong](bugs/dashboard-controls-and-lists-were-wrong.md) |
| The dashboard shows slow calls as a stall | [slow-calls-shown-as-stalled](bugs/slow-calls-shown-as-stalled.md) |
| The dashboard shows an old status, rate or run, and throws after a deletion | [dashboard-showed-an-old-status](bugs/dashboard-showed-an-old-status.md) |
| The dashboard lists neighbors in other rooms | [maps-omit-rooms](bugs/maps-omit-rooms.md) |
| A run stays slow after a rate limit ends | [slow-after-rate-limit](bugs/slow-after-rate-limit.md) |
| A misspelled query parameter is ignored | [misspelled-query-parameter-was-ignored](bugs/misspelled-query-parameter-was-ignored.md) |
| A hung disk blocks the exit; the kernel still can | [hung-disk-prevented-exit](bugs/hung-disk-prevented-exit.md) |

# Bugs

- [A frozen server executed an abandoned membership change](abandoned-membership-change.md)
- [A backup starts again after a failover](backup-restarts-at-failover.md)
- [A backup that overlapped a model change restored the new model at the old model's steps](backup-spans-model-change.md)
- [The previous release accepted backups whose new fields it ignored](backup-version-hid-new-fields.md)
- [One bad sector discarded all later entries of a Raft log](bad-sector-discarded-later-log-entries.md)
- [A service that answers only full batches never got one](batch-server-never-answered.md)
- [A blocked stderr kept outstep run from restarting a crashed process](blocked-stderr-prevented-restarts.md)
- [A broken link blocked a decommission, and the status ignored others](broken-link-blocked-removal.md)
- [`submit --budget-only` ignored the removal of a budget](budget-only-ignored-a-removal.md)
- [A briefly absent CA file broke the link to a new server until a restart](ca-file-read-again.md)
- [Calls started after a pause had returned, if only the server saw the connection close](call-after-pause.md)
- [Calls reached an endpoint that rejected all of them during its Retry-After](calls-during-retry-after.md)
- [Hedging passed an estimated budget and the usage rate](canceled-calls-were-underpriced.md)
- [Occasional invalid replies repeated calls at equal URLs](chance-restarted-reply-chains.md)
- [Many cheap calls admitted a full window of expensive ones](cheap-calls-admitted-expensive-ones.md)
- [New replicas copied a wrong value before a scrub had found it](checkpoint-copied-wrong-value.md)
- [A checkpoint from before a founding blocked the repair of a replica](checkpoint-outlived-a-founding.md)
- [Commands waited far beyond `--timeout` while a shard was down](commands-outlast-timeout.md)
- [After one pause, a lagging replica fetched checkpoints for as long as the load lasted](comparison-prevented-catching-up.md)
- [A repeated, delayed or abandoned control request overrode a later one](control-requests-had-no-order.md)
- [A copy of a wrong value discredited or replaced the only correct replica](copy-discredited-correct-replica.md)
- [A second corruption that a restart found raised no alert](corruption-at-restart-raised-no-alert.md)
- [A crash-looping server canceled its own healing at every start](crash-loop-canceled-healing.md)
- [A large crowd on many slots took the coordinator past 6 GiB](crowd-filled-the-coordinator.md)
- [Agents files gained carriage returns, lost rows or gained a header as an agent](csv-row-boundaries.md)
- [One flipped bit on the only survivor made every run unreadable](damaged-survivor-blocks-quorum.md)
- [The dashboard's controls, lists and figures disagreed with the run](dashboard-controls-and-lists-were-wrong.md)
- [The dashboard listed one agent's output under another](dashboard-kept-focused-output.md)
- [An open dashboard sent the token to the next owner of its port](dashboard-sent-token-to-next-port-owner.md)
- [The dashboard showed an old status as current](dashboard-showed-an-old-status.md)
- [The dashboard showed one agent's values under another's name](dashboard-showed-another-agents-values.md)
- [One dead model URL stopped a crowd although another was healthy](dead-url-stops-crowd.md)
- [A decommission on a copy of a cluster removed a server of the original](decommission-on-a-copy.md)
- [A decommissioned server can exit with status 1](decommissioned-server-exits-with-an-error.md)
- [A repeated delete removed the next run of that name](deletion-forgets-request-ids.md)
- [A deposed leader defeated the evidence of a rollback](deposed-leader-defeated-evidence.md)
- [A fork without idle steps showed a destination that was reached](destination-in-fork-without-idle-steps.md)
- [Pages of the documentation contradicted each other](documents-contradicted-each-other.md)
- [An object under "First draft:" was saved as the action](draft-saved-as-action.md)
- [A round of a checkpoint could read the whole store again](each-round-read-the-whole-store.md)
- [Echoed credentials reached records, the status and backups](echoed-credentials.md)
- [An echoed key that followed ';' in a URL was saved](echoed-key-after-semicolon.md)
- [An edit of counters without an id added an agent](edit-without-id-added-an-agent.md)
- [A read during an election got a 503 that claimed repeated steps](election-reported-as-repeated-steps.md)
- [Emptied founders created a second cluster that denied saved records](emptied-founders-denied-saved-records.md)
- [An emptied server counted as a voter, so the status was healthy without redundancy](emptied-server-counted-as-a-voter.md)
- [An empty replica ended another one's check for a rollback](empty-peer-ended-the-rollback-check.md)
- [calls_per_endpoint doubled if two runs spelled one URL differently](endpoint-limit-url-spelling.md)
- [With regions, `explain` named an agent that did not block](explain-named-no-blocker.md)
- [With regions, `explain` waited for tens of seconds or failed](explain-timed-out-with-regions.md)
- [An export reported a rewind that did not happen](export-reports-false-rewind.md)
- [An export to /dev/fd/1 replaced the file to which the shell was appending](export-to-descriptor-replaced-file.md)
- [Two exports of a stopped data directory deadlocked](exports-deadlock.md)
- [Extending one run charged saved calls of the others at their maximum](extension-lost-reported-costs.md)
- [A run that failed at a shared URL nearly stopped the others](failing-run-slowed-others.md)
- [A failover made replies without usage free](failover-made-replies-free.md)
- [A billed failure that reported another usage name was free](failure-with-other-usage-was-free.md)
- [The fault checkers accepted histories that break promises](fault-checker-exemptions.md)
- [A faulty read at a start overwrote the intact last frame of the log](faulty-read-overwrote-last-frame.md)
- [One faulty read of the manifest destroyed an intact store](faulty-read-truncated-manifest.md)
- [Three rejected steps stopped a slow run for good](few-rejected-steps-renewed-a-ban.md)
- [`--replicas 5` needed five peers even to join a cluster](five-replicas-needed-five-peers.md)
- [A flipped bit in the last log frame was taken for a torn write](flipped-last-frame-taken-for-a-torn-write.md)
- [An existing fork accepted another origin, and refused its own after that id was reused](fork-accepts-other-origin.md)
- [A fork of a fork could not undo a wake](fork-cannot-undo-wake.md)
- [A fork answered zero for totals that it did not have](fork-totals-are-zero.md)
- [A stale server and two empty disks founded an old history](founding-from-a-stale-map.md)
- [A founding ignored a fetched checkpoint](founding-ignored-a-fetched-checkpoint.md)
- [Fragments of a large input let calls start after a pause had returned](fragments-started-calls-after-pause.md)
- [Garbage doubled the memory of a worker with large records](garbage-doubled-large-records.md)
- [A shard elected no leader if its greatest log had no store](greatest-log-without-store.md)
- [A gRPC request without the token took gigabytes of memory](grpc-message-before-token.md)
- [A leader handed over, again and again, to a replica without a majority](handover-without-a-majority.md)
- [A run whose model began to hang took all slots](hanging-run-took-all-slots.md)
- [Hedging counted the wrong call's usage](hedge-usage-of-wrong-call.md)
- [A scan sent records under the history id from before a reopening](history-id-lagged-behind-reopening.md)
- [A server whose disk hung never exited](hung-disk-prevented-exit.md)
- [A voter whose reads hung blocked the replacement of another](hung-voter-blocked-a-replacement.md)
- [Impossible token counts nearly stopped a run](impossible-token-counts.md)
- [Initial memories beyond max_memories were silently dropped](initial-memories-dropped.md)
- [input printed a body that was never sent](input-of-openai-run.md)
- [`input` downloaded the run's status four times, and a test of its transfer size failed on a slow machine](input-repeats-the-status-request.md)
- [An interrupted delete took effect after a later command had succeeded](interrupted-delete-overtaken.md)
- [A bug in the agents' code cost up to seven times as many calls before the pause](invalid-replies-delayed-the-pause.md)
- [A key after # or ; in a model URL was stored and served](key-after-separator.md)
- [A key in the path or host of a model URL is stored](key-in-url-path.md)
- [A keyed edit that repeated its id was refused](keyed-edit-with-an-id-was-refused.md)
- [A killed Slurm job loses the steps since its last backup](killed-slurm-job-loses-steps.md)
- [Five replicas elect no leader if the only one with links to a majority lags](lagging-center-elects-no-leader.md)
- [A lagging replica served a fork without most of its carried messages](lagging-replica-omits-carried-messages.md)
- [A hung large file operation is noticed late](large-hung-operation-noticed-late.md)
- [A full inbox never reached a worker on a slow link](large-inbox-never-arrived.md)
- [A large input on a slow link ends a worker's session](large-input-ends-session.md)
- [The only worker stayed suspended](last-worker-stays-suspended.md)
- [A leader that received only small packets stopped every run](leader-received-only-small-packets.md)
- [A leftover process of a larger cluster prevented 404 for good](leftover-process-prevented-404.md)
- [Prefetched tasks and a second model name exceeded the limits on calls](limits-ignored-prefetching-and-model-names.md)
- [A shard that was restored from a copy made before the upgrade still voted](log-from-before-the-upgrade-voted.md)
- [A lost record pinned its shard, and took records that a replica still had with it](lost-record-pinned-its-shard.md)
- [One replica's lost tombstone replaced saved steps on all three](lost-tombstone-spread.md)
- [Lowering the maximum cost repriced earlier calls](lower-maximum-repriced-calls.md)
- [Lowering the budget of hedging or prediction had no effect](lowered-speculation-budget.md)
- [Maps omitted the room of every idle agent, and the live map all rooms](maps-omit-rooms.md)
- [Flips in different tables of the message index were never repaired](message-index-never-repaired.md)
- [Replies to mildly truncated prompts were saved](mildly-truncated-prompts.md)
- [A file with the content of another stopped the server at every start](misdirected-file-stops-server.md)
- [A misspelled query parameter was ignored](misspelled-query-parameter-was-ignored.md)
- [Rows that were appended in another encoding became garbled text](mixed-encodings.md)
- [A shard stays down if the store of every replica fails to open](no-store-opens.md)
- [Prompts full of numbers paused a run as truncated](numbers-taken-for-truncation.md)
- [A stricter rule for credentials refused older backups](older-backup-refused.md)
- [One URL that answered 404, or one misconfigured worker, paused the run](one-bad-worker-or-url-pauses-run.md)
- [One run's first `follows` or long paths restart the coordinator](one-run-restarts-coordinator.md)
- [One request to stop `outstep run` abandoned the calls in flight](one-sigterm-abandoned-calls.md)
- [The value of an ordinary header became [redacted] in saved speech](ordinary-header-redacted.md)
- [An outage pauses a run if one step was rejected just before it](outage-after-rejections-pauses-run.md)
- [A model outage was blamed on one step, and the run stayed paused](outage-blamed-on-step.md)
- [An outage with status 409 is blamed on a briefly rejected step](outage-with-409-pauses-run.md)
- [A key that contained another configured value was not redacted](overlapping-secrets.md)
- [Paid calls that omitted the budget's name counted as free](paid-calls-without-usage-were-free.md)
- [Filters on a Parquet export returned no rows](parquet-page-index.md)
- [A partition between the majorities of two shards stopped the run](partition-between-majorities.md)
- [A run with large messages nearly stops between the majorities of two shards](partition-stalls-inboxes.md)
- [A pause erased the cost of responses without usage](pause-forgot-unreported-calls.md)
- [A pause step let hedges spend the budget of later steps](pause-step-budget-surplus.md)
- [A paused run's calls_per_endpoint throttled the other runs](paused-run-kept-endpoint-limit.md)
- [Servers did not log TLS failures between them](peer-tls-failure-was-silent.md)
- [plan was far too low with other agents, a late fork or a replaced model](plan-from-wrong-steps.md)
- [A plan had more cached tokens than prompt tokens](plan-of-late-caching.md)
- [plan cached too many tokens, charged some twice and multiplied the initial size](plan-totals.md)
- [plan priced prompts with other neighbors as those of its pilot](plan-with-other-neighbors.md)
- [One prediction scan stopped every run for seconds](prediction-scan-stalled-all-runs.md)
- [Prefetched tasks counted as unanswered calls](prefetched-tasks-count-as-hung.md)
- [The truncation probe paused a run whose prompts fit](probe-overflowed-context.md)
- [Behind a proxy, the connection timeout did not apply](proxy-connect-timeout.md)
- [assert_step_is_pure passed steps that read the clock](purity-check-misses-clock.md)
- [The purity check passed steps that read the time of day](purity-offsets-canceled.md)
- [SIGTERM canceled Python calls that were joined through another process](python-drain-cancels-joined-call.md)
- [One request to stop abandoned the calls of a Python service](python-duplicate-sigterm.md)
- [Terminating a forked child stopped the Python service](python-fork-signal.md)
- [One frozen Python process blocked its steps in all processes](python-frozen-process.md)
- [The Python service missed a disconnect after a large request](python-missed-disconnect.md)
- [A Python step that returned a NumPy scalar paused the run](python-numpy-values.md)
- [serve_steps failed in a program with its own flags or event loop](python-own-flags-and-event-loop.md)
- [A replaced Python process ran changed code beside the old](python-replacement-runs-new-code.md)
- [A model that rejected 85% of calls at random almost stopped the run](random-rejections-stopped-run.md)
- [An OpenAI agent walked back to a destination that it had reached](reached-destination-revived.md)
- [A read that overlaps a rewind returns discarded steps](read-overlaps-a-rewind.md)
- [Exports, scans, reads and backups joined two histories across a rollback](reads-join-two-histories.md)
- [A voter deleted its old store although it had found a difference itself](receiver-deleted-a-differing-store.md)
- [After a failover, a worker's queue can exceed its memory limit](rechecks-exceed-worker-memory.md)
- [A worker that had once failed was never tried again](recovered-worker-unused.md)
- [A recovery accepted a shard whose only remaining replica was empty](recovery-accepted-an-empty-holder.md)
- [`cluster recover` excluded servers that held later steps](recovery-excluded-servers-with-later-steps.md)
- [A recovery gave up a log whose store was being reopened](recovery-gives-up-reopening-store.md)
- [`cluster recover` on a copy of a cluster removed servers from the original](recovery-of-a-copy-removed-original-servers.md)
- [A recovery undid a decommission that no survivor had heard of](recovery-undoes-a-decommission.md)
- [Redaction changed the error that a retry reads](redaction-changed-retries.md)
- [A Slurm job whose scenario was refused forfeited the budget](refused-slurm-job-forfeited-budget.md)
- [A faulty server's replies changed the prompts and seeds at a working one](rejected-replies-outlived-their-server.md)
- [A step that was always rejected no longer paused the run after a failover](rejected-step-after-failover.md)
- [A relay that knew no leader held its workers' records forever](relay-without-leader.md)
- [Relayed elections repeated on a slow link](relayed-elections-repeated.md)
- [Commands, workers and servers of different releases ignored each other's new fields](releases-ignore-new-fields.md)
- [Removed servers that booted again served an old history](removed-servers-served-an-old-history.md)
- [A repair copied one peer's loss of a key, although another peer had it](repair-copied-missing-key.md)
- [A replica that was repaired from a wrong peer helped to outvote the correct one](repair-outvotes-correct-replica.md)
- [A replaced server was ready before its replicas were rebuilt](replaced-server-was-ready-early.md)
- [verify --rerun reported a correct record as different after a model change](rerun-before-model-change.md)
- [`verify --rerun` failed for a step that had needed a seventh reply](rerun-ended-a-long-chain.md)
- [verify --rerun ignored calls_per_endpoint](rerun-ignores-endpoint-limit.md)
- [`verify --rerun` refused a fork that had reused every step](rerun-of-a-reused-fork-was-refused.md)
- [`verify --rerun` passed a usage budget by up to 63 calls](rerun-passed-budget.md)
- [A reset worker connection let a run exceed its limits on concurrent calls](reset-connection-exceeded-limits.md)
- [A restart forgot that a store was invalid or damaged](restart-forgets-corruption.md)
- [A recovered copy stopped the original's majority after a restart](restart-forgot-a-proven-copy.md)
- [A restore forgets what the run spent after its backup](restore-forgets-spending.md)
- [A replica whose files were restored from an older copy still voted](restored-log-voted.md)
- [A resubmission silently removed two limits](resubmission-drops-limits.md)
- [One URL's Retry-After delayed steps at all URLs, even after its removal](retry-after-applies-to-other-urls.md)
- [One long Retry-After stopped hedging and prediction for up to a day](retry-after-stopped-speculation.md)
- [A retry's `Idempotency-Key` changed at a failover, and stayed after a refused reply](retry-idempotency-key.md)
- [A returning server deleted its disputed replica](returning-disputed-replica-deleted.md)
- [Reuse copied "Not delivered" for an agent that the fork had added](reuse-copies-bounce.md)
- [Reuse missed agents that follow an adjacent id, in a fork that shifts the indexes](reuse-misses-adjacent-follows.md)
- [Reuse skipped the leading steps of a canceled or interrupted origin](reuse-skips-stopped-origin.md)
- [A server restart turned a fork's reuse into calls](reuse-stops-at-election.md)
- [A disk that had returned to a block-level snapshot still voted](reverted-disk-voted.md)
- [A rollback of shard 0 lost a model change unnoticed](rollback-lost-a-model-change.md)
- [A rolled-back catalog made the coordinator delete a run from intact shards](rolled-back-catalog-dropped-a-run.md)
- [Maps with rooms exceeded a server's memory budget for reads](rooms-exceeded-read-budget.md)
- [A scrub missed the loss of the files that describe a log](scrub-misses-log-metadata.md)
- [A scrub found no corruption in a store that could not be opened again](scrub-misses-manifest.md)
- [One 4xx made an OpenAI run differ from lockstep](seed-lost-after-refusal.md)
- [A log accepted a segment that it wrote before its disk was rolled back](segment-of-abandoned-history.md)
- [A reply that the server aborted changed the retry's seed and prompt](server-abort-changed-retry.md)
- [--set replaced a list with a mapping, and kept a key set to null](set-replaces-list.md)
- [--set with an index in brackets added a key](set-with-brackets-added-a-key.md)
- [The settings of many runs made one message to a worker very large](settings-exceeded-message-size.md)
- [Several faulty URLs paused a run although another worked](several-faulty-urls-pause-run.md)
- [A hang of all of a shard's disks caused an election](shared-hang-caused-an-election.md)
- [The workers of a stopped `outstep run` kept making calls](sigstop-kept-calling.md)
- [Every silent OpenAI agent with a neighbor got an extra call](silent-agents-wake-neighbors.md)
- [A run stayed slow after a rate limit had ended](slow-after-rate-limit.md)
- [The dashboard showed a healthy run with slow calls as stalled](slow-calls-shown-as-stalled.md)
- [Slow calls that share a worker or endpoint are taken for a hang](slow-calls-taken-for-hang.md)
- [One slow repair postponed the next for half a minute](slow-repair-postponed-the-next.md)
- [A slow run made a fast run's healthy calls be canceled and repeated](slow-run-canceled-calls-of-fast-run.md)
- [A worker on a slow link started calls for seconds after a pause had returned](slow-worker-calls-after-pause.md)
- [After a failover, one worker on a slow link stopped the run](slow-worker-stops-run.md)
- [Calls are repeated when a model server suddenly slows down](slowdown-repeats-calls.md)
- [A budget grant of the Slurm script undoes a change of the run](slurm-grant-undoes-changes.md)
- [The Slurm script signaled process ids that its steps no longer had](slurm-signaled-reused-ids.md)
- [A space after each delimiter became a part of every text](space-after-delimiter.md)
- [A spent quota with a long Retry-After never paused the run](spent-quota-with-long-retry-after.md)
- [A repaired file was reported as damaged again](stale-damage-report.md)
- [Uploads through a frozen server blocked every large submission and restore](stalled-uploads-kept-their-permits.md)
- [A start on a full disk panicked](start-on-full-disk-panicked.md)
- [A brief read error at startup halted an intact store until the next restart](startup-read-error-halts-store.md)
- [A worker that lacked CPU time lost its session, and its calls were repeated](starved-worker-lost-its-calls.md)
- [A status joined a pause with the clocks after the resume](status-joined-pause-with-later-clocks.md)
- [An exception that mentioned insufficient_funds counted as a spent quota](step-error-taken-for-quota.md)
- [An intact record store was discarded because its log was shorter](store-discarded-for-a-shorter-log.md)
- [A Raft stream was reopened without a sender](stream-reopened-without-a-sender.md)
- [One worker's stuck id lookup blocked the completion, pause and cancellation of every run](stuck-lookup-blocks-barriers.md)
- [A survivor that missed a recovery was taken for the original of a copy](survivor-taken-for-an-original.md)
- [The template check skipped everything after an index beyond its sample](template-check-stops-early.md)
- [Templates misordered amounts, took 1 for false and sent printf errors](template-comparisons.md)
- [Templates misread lists that Python wrote to a CSV file](template-python-lists.md)
- [Templates counted the bytes of a list, and took the id 7 for other than 7.0](template-reads-bytes.md)
- [Tests failed through a shared disk and a reused port](tests-disturbed-each-other.md)
- [steps: 5.000 was read as 5](thousands-separator-in-scenario.md)
- [Tests failed intermittently](timing-assumptions-in-tests.md)
- [Assumptions that repeated runs under load found](assumptions-found-under-load.md)
- [A spreadsheet's row of totals became an agent](totals-row-became-an-agent.md)
- [A replica with a truncated or missing log segment still voted](truncated-log-voted.md)
- [Truncated prompts in other languages were not noticed](truncation-of-dense-text.md)
- [A low limit on one run's key held another limited run at the same rate](two-key-limits-slowed-both-runs.md)
- [A run whose model had never answered took a neighbor's slots](unanswered-run-exceeds-its-share.md)
- [A read of undelivered messages made a cluster unavailable](undelivered-messages-stalled-the-cluster.md)
- [Calls are repeated and saving stalls at the highest rates, for no known reason](unexplained-repeats-and-stalls.md)
- [A server that accepted no connection counted as up](unreachable-server-counted-as-up.md)
- [Requests without the token held every HTTP socket](unsent-body-holds-sockets.md)
- [Refused TLS handshakes and early 429s counted as billed](unsent-calls-billed.md)
- [A truncated or contradictory backup looked complete](unusable-backup-looks-complete.md)
- [A restore that did not fit filled the disks and stopped the servers](upload-filled-the-disks.md)
- [An upload filled the disk of a server that was down meanwhile](upload-fills-absent-server.md)
- [The model's URL entered the prompt of a retry](url-in-retry-prompt.md)
- [Only the first of several URLs that differed by their key was called](urls-that-differ-by-key.md)
- [Usage names beyond 256 were left out of the totals](usage-names-dropped.md)
- [Replies without usage were free under `max_usage_per_second`](usage-rate-ignored-unreported-replies.md)
- [`verify` rejected an intact fork after a rollback of its origin](verify-rejected-a-restored-fork.md)
- [Waiting reads below their limit exhausted memory or CPU](waiting-reads-exhausted-a-server.md)
- [A server without a quorum answered 409 for a snapshot that another had served](waiting-snapshot-refused-without-quorum.md)
- [OpenAI agents walked at half speed or far off their line](walk-not-straight.md)
- [One worker that could not open new connections stopped the run](worker-without-new-connections.md)
- [A correct leader copied the wrong key of one follower](wrong-key-of-follower-spread.md)
- [A replica served a changed value under valid block checksums](wrong-value-is-served.md)
- [A scenario value such as #ff0000 or >5 was silently dropped](yaml-drops-values.md)
- [One zone held a shard's majority in a healthy cluster](zone-held-a-majority.md)

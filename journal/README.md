# Journal

Each entry records one bug or design decision: the problem, the options with their measurements, and what failed. Its figures belong to the
commit and machine that it names. [The manual](../README.md#documentation) describes the current product.

## Scheduling

- [readiness-rule](readiness-rule.md): when a step may start, with proofs of safety and progress.
- [scoreboard](scoreboard.md): the spatial index that applies the rule, and its cost per step.
- [births](births.md): reusable indexes, and records that name agents by id.
- [coordinator-core](coordinator-core.md): one pure coordinator for the server and the simulation.
- [dispatcher-packages](dispatcher-packages.md): splitting the dispatcher without changing a decision.
- [last-step](last-step.md): extending a run in place, and pausing every agent at one step.
- [reloading-one-run](reloading-one-run.md): keeping one run's extension, reload or panic from interrupting the others.
- [coordinator-cost](coordinator-cost.md): the CPU time of a call with 1,000,000 agents, and work that paused other runs.
- [sharding](sharding.md): why storage is sharded by id order, and scheduling is divided into tiles on one server.
- [regions](regions.md): scheduling a large run on several servers.
- [temporal-blocking](temporal-blocking.md): ordering steps to keep a model server's prefix cache warm.
- [prefetch](prefetch.md): hiding the round trip between two calls of a slot.
- [idle-steps](idle-steps.md): deriving steps without calls, and when to save them.
- [effects-edge-cases](effects-edge-cases.md): invented recipients, zero counters in reuse, and undelivered messages in forks and `verify`.
- [message-index](message-index.md): deriving inboxes and totals from saved records, with bounded memory.
- [failover](failover.md): loading a run beside the others, and a standby for large ones.
- [crashed-workers](crashed-workers.md): not waiting for a worker that died while there was no coordinator.
- [hedging](hedging.md): which slow calls to duplicate within a budget.
- [prediction](prediction.md): starting a blocked step on a predicted input.

## Models and spending

- [provenance](provenance.md): keeping the steps of other code or another model out of a run and its forks.
- [admission-control](admission-control.md): the controller that finds the capacity and limits of an endpoint.
- [latency-near-the-target](latency-near-the-target.md): a healthy backend that the window mistook for a queue.
- [second-admission-controller](second-admission-controller.md): the generator of backends, and the previous controller.
- [first-admission-controller](first-admission-controller.md): its predecessor, the first window, and the health of endpoints.
- [circuit-breakers](circuit-breakers.md): outages, own failures and skipped steps.
- [failure-attribution](failure-attribution.md): whether a step, a path or an endpoint causes a failure.
- [budgets](budgets.md): reserving calls so that no crash exceeds a budget, and estimating unknown costs.
- [cost-forecast](cost-forecast.md): extrapolating a pilot's usage when prompts grow.
- [model-attempts](model-attempts.md): idempotency keys that follow the body, and which failures count as billed.
- [stable-prompts](stable-prompts.md): dropping memories in batches, revisions of the adapter, and the cached share.
- [openai-adapter](openai-adapter.md): refusing ambiguous replies and detecting truncated prompts.
- [model-addresses](model-addresses.md): expiring busy connections, and an endpoint for each address of a name.
- [cut-prompts](cut-prompts.md): measuring a server's context with probes instead of guessing it from round numbers.

## Workers and the network

- [relays](relays.md): sessions on every server, and failovers with thousands of workers.
- [collected-reports](collected-reports.md): fewer packets for thousands of small workers, and the roofline of a call.
- [worker-sessions](worker-sessions.md): changing leaders, reconnecting and draining without repeating calls.
- [worker-memory](worker-memory.md): bounding the memory of large requests, prompts and responses.
- [worker-overhead](worker-overhead.md): the time and CPU between a response and the next call.
- [optimizations](optimizations.md): what each optimization gains by itself, and the rate against de8214a.
- [optional-mechanisms](optional-mechanisms.md): each optimization switched off by itself, and which were deleted.
- [peak-rate](peak-rate.md): what limited the highest rate, and the changes that recovered it.
- [crowd-inputs](crowd-inputs.md): sending long neighbor lists as references into a table.
- [routing](routing.md): one client for leaders and relays; traffic classes and descriptor limits.
- [discovery](discovery.md): which learned addresses get the token, and how health is counted.

## Replication and recovery

- [raft-log](raft-log.md): segment files instead of a database, and recovery from a failed fsync.
- [log-reads](log-reads.md): reading old entries without delaying heartbeats.
- [replication-path](replication-path.md): the cost of a commit, and copying checkpoints under load.
- [step-latency](step-latency.md): the stages between a response and the dependent call, and when a commit may wait.
- [membership](membership.md): the cluster map, joining, healing, balancing and a lost majority.
- [cluster-identity](cluster-identity.md): a second cluster on emptied servers, newer directories that are put back, and majorities on both sides of a partition.
- [init-and-recover](init-and-recover.md): why only commands create a cluster or give up steps, and how a moved log counts toward a majority.
- [lost-disks](lost-disks.md): detecting an empty, copied or rolled-back disk, and the recovery protocol that raft-membership replaced.
- [overload](overload.md): measuring the read delay, putting Raft first, and limiting the call rate.
- [many-worker-tests](many-worker-tests.md): reaching the modes of a large cluster in small tests, and two ways to throttle a server.
- [hung-disks](hung-disks.md): telling a hung disk from slow ones and a busy CPU, and suspending its replicas.
- [corruption-repair](corruption-repair.md): refilling damaged files from peers, logs with holes, and what Pebble does with corruption.
- [digests](digests.md): how a replica verifies itself, and the comparisons and votes that this replaced.
- [fair-record-queues](fair-record-queues.md): keeping the backlog of a run with large records from delaying the others.
- [raft-membership](raft-membership.md): a Raft id for each disk, configuration changes, and losing a majority.
- [history-integrity](history-integrity.md): never continuing from steps that a rollback discarded.
- [backup](backup.md): copying a run consistently while it advances.

## Storing and reading records

- [record-store](record-store.md): key layout, compression and write amplification.
- [scrubbing](scrubbing.md): finding corruption without a read, comparing replicas that keep changing, and pacing.
- [idle-spans](idle-spans.md): storing, reading and backing up idle steps and deltas.
- [private-deltas](private-deltas.md): the delta codec, and proving and keeping warm the values that workers cache.
- [many-runs](many-runs.md): making finished and deleted runs cost nothing.
- [record-reads](record-reads.md): parallel scans, and summaries that shorten a failover.
- [reads](reads.md): the latency of linearizable reads, and choosing a replica.
- [server-memory](server-memory.md): bounding the bytes of reads, saves and uploads in flight.
- [export](export.md): one record stream for JSON Lines and Parquet.
- [run-diff](run-diff.md): comparing two runs without resolving their values.
- [bulk-reads](bulk-reads.md): filters on the servers, parallel streams, and moving records as they are stored.
- [verification](verification.md): the memory and speed of `verify`, idle steps, and charging a rerun to the budget.
- [read-history-check](read-history-check.md): tying each read to the lineage that vouches for it.

## Interfaces and security

- [python-service](python-service.md): the server and JSON library, joining retries across processes, and the lockstep loop.
- [local-processes](local-processes.md): supervising the children of `outstep run`.
- [reuse](reuse.md): proving that a fork's request equals its origin's, without a worker or a hash.
- [scenario-syntax](scenario-syntax.md): refusing YAML that truncates a value or expands without bound.
- [agents-files](agents-files.md): reading public agent files without guessing a type or a column.
- [run-metrics](run-metrics.md): which server reports a run, and alerts that survive a failover.
- [cluster-managers](cluster-managers.md): ids and readiness in a StatefulSet, and carrying a run across Slurm jobs.
- [python-client](python-client.md): executing the command instead of speaking HTTP, the version of a notebook's function, and JSON submissions.
- [access-tokens](access-tokens.md): revoking within 5 s on a server that is cut off, and checking signatures with a hash.
- [streams](streams.md): pages that viewers pull, and keeping a cache and a follower in one history.
- [dashboard](dashboard.md): the cost of polling, untrusted text, stale data and the time left.
- [http-routing](http-routing.md): arbitrary ids in paths, and refusing cross-origin requests.
- [local-token](local-token.md): protecting a loopback cluster from other users of the machine.
- [model-credentials](model-credentials.md): keeping secrets out of the servers.

## Testing and measuring

- [fault-harness](fault-harness.md): checking the promises on real processes, and the bugs found.
- [simulation](simulation.md): replayable faults in virtual time, and the bugs found.
- [ci-time](ci-time.md): where CI's time goes, and which work may share cores.
- [oracle-exemptions](oracle-exemptions.md): the faults that six exemptions in the tests had hidden.
- [checking-idle-steps](checking-idle-steps.md): independent derivations of idle steps, and the bugs found.
- [stub-town](stub-town.md): a workload that exposes wrong inputs and has computable bounds.
- [city](city.md): a frozen town with remote effects, its lockstep reference, and what each lookahead costs.
- [daily-town](daily-town.md): a town with nights, walks and growing memory, and what separates it from its bound.
- [backend-model](backend-model.md): modeling a server's capacity, limits and cache, with fair baselines.
- [gpu-order](gpu-order.md): block depth, affinity and concurrency on servers that batch.
- [param-changes](param-changes.md): bounding the steps that may have been sent, without a write for each.
- [gpu-model](gpu-model.md): a roofline model of continuous batching, and the best lockstep on each backend.
- [real-model](real-model.md): hit and miss latency on llama.cpp, and the server settings that decide them.
- [benchmark-method](benchmark-method.md): computed baselines, checked records and the observer's cost.
- [planner-accuracy](planner-accuracy.md): planned against measured wall times.
- [baseline](baseline.md): the first complete version, its profiles and the gain from tuning.
- [first-release-figures](first-release-figures.md): every run, target and miss of the first release, and its roofline.
- [second-release-figures](second-release-figures.md): the detailed tables of the second release, and the claims that were corrected.
- [third-release-timing](third-release-timing.md): alternating runs against the second release, and why the write buffer returned.
- [documented-limits](documented-limits.md): which documented limits are bugs, and which are design.

## Bugs

- [A frozen server executed an abandoned membership change](bug-abandoned-membership-change.md)
- [A backup starts again after a failover](bug-backup-restarts-at-failover.md)
- [A backup that overlapped a model change restored the new model at the old model's steps](bug-backup-spans-model-change.md)
- [The previous release accepted backups whose new fields it ignored](bug-backup-version-hid-new-fields.md)
- [One bad sector discarded all later entries of a Raft log](bug-bad-sector-discarded-later-log-entries.md)
- [A service that answers only full batches never got one](bug-batch-server-never-answered.md)
- [A blocked stderr kept outstep run from restarting a crashed process](bug-blocked-stderr-prevented-restarts.md)
- [A broken link blocked a decommission, and the status ignored others](bug-broken-link-blocked-removal.md)
- [`submit --budget-only` ignored the removal of a budget](bug-budget-only-ignored-a-removal.md)
- [A briefly absent CA file broke the link to a new server until a restart](bug-ca-file-read-again.md)
- [Calls started after a pause had returned, if only the server saw the connection close](bug-call-after-pause.md)
- [Calls reached an endpoint that rejected all of them during its Retry-After](bug-calls-during-retry-after.md)
- [Hedging passed an estimated budget and the usage rate](bug-canceled-calls-were-underpriced.md)
- [Occasional invalid replies repeated calls at equal URLs](bug-chance-restarted-reply-chains.md)
- [Many cheap calls admitted a full window of expensive ones](bug-cheap-calls-admitted-expensive-ones.md)
- [New replicas copied a wrong value before a scrub had found it](bug-checkpoint-copied-wrong-value.md)
- [A checkpoint from before a founding blocked the repair of a replica](bug-checkpoint-outlived-a-founding.md)
- [Commands waited far beyond `--timeout` while a shard was down](bug-commands-outlast-timeout.md)
- [After one pause, a lagging replica fetched checkpoints for as long as the load lasted](bug-comparison-prevented-catching-up.md)
- [A repeated, delayed or abandoned control request overrode a later one](bug-control-requests-had-no-order.md)
- [A copy of a wrong value discredited or replaced the only correct replica](bug-copy-discredited-correct-replica.md)
- [A second corruption that a restart found raised no alert](bug-corruption-at-restart-raised-no-alert.md)
- [A crash-looping server canceled its own healing at every start](bug-crash-loop-canceled-healing.md)
- [A large crowd on many slots took the coordinator past 6 GiB](bug-crowd-filled-the-coordinator.md)
- [Agents files gained carriage returns, lost rows or gained a header as an agent](bug-csv-row-boundaries.md)
- [One flipped bit on the only survivor made every run unreadable](bug-damaged-survivor-blocks-quorum.md)
- [The dashboard's controls, lists and figures disagreed with the run](bug-dashboard-controls-and-lists-were-wrong.md)
- [The dashboard listed one agent's output under another](bug-dashboard-kept-focused-output.md)
- [An open dashboard sent the token to the next owner of its port](bug-dashboard-sent-token-to-next-port-owner.md)
- [The dashboard showed an old status as current](bug-dashboard-showed-an-old-status.md)
- [The dashboard showed one agent's values under another's name](bug-dashboard-showed-another-agents-values.md)
- [One dead model URL stopped a crowd although another was healthy](bug-dead-url-stops-crowd.md)
- [A decommission on a copy of a cluster removed a server of the original](bug-decommission-on-a-copy.md)
- [A decommissioned server can exit with status 1](bug-decommissioned-server-exits-with-an-error.md)
- [A repeated delete removed the next run of that name](bug-deletion-forgets-request-ids.md)
- [A deposed leader defeated the evidence of a rollback](bug-deposed-leader-defeated-evidence.md)
- [A fork without idle steps showed a destination that was reached](bug-destination-in-fork-without-idle-steps.md)
- [Pages of the documentation contradicted each other](bug-documents-contradicted-each-other.md)
- [An object under "First draft:" was saved as the action](bug-draft-saved-as-action.md)
- [A round of a checkpoint could read the whole store again](bug-each-round-read-the-whole-store.md)
- [Echoed credentials reached records, the status and backups](bug-echoed-credentials.md)
- [An echoed key that followed ';' in a URL was saved](bug-echoed-key-after-semicolon.md)
- [An edit of counters without an id added an agent](bug-edit-without-id-added-an-agent.md)
- [A read during an election got a 503 that claimed repeated steps](bug-election-reported-as-repeated-steps.md)
- [Emptied founders created a second cluster that denied saved records](bug-emptied-founders-denied-saved-records.md)
- [An emptied server counted as a voter, so the status was healthy without redundancy](bug-emptied-server-counted-as-a-voter.md)
- [An empty replica ended another one's check for a rollback](bug-empty-peer-ended-the-rollback-check.md)
- [calls_per_endpoint doubled if two runs spelled one URL differently](bug-endpoint-limit-url-spelling.md)
- [With regions, `explain` named an agent that did not block](bug-explain-named-no-blocker.md)
- [With regions, `explain` waited for tens of seconds or failed](bug-explain-timed-out-with-regions.md)
- [An export reported a rewind that did not happen](bug-export-reports-false-rewind.md)
- [An export to /dev/fd/1 replaced the file to which the shell was appending](bug-export-to-descriptor-replaced-file.md)
- [Two exports of a stopped data directory deadlocked](bug-exports-deadlock.md)
- [Extending one run charged saved calls of the others at their maximum](bug-extension-lost-reported-costs.md)
- [A run that failed at a shared URL nearly stopped the others](bug-failing-run-slowed-others.md)
- [A failover made replies without usage free](bug-failover-made-replies-free.md)
- [A billed failure that reported another usage name was free](bug-failure-with-other-usage-was-free.md)
- [The fault checkers accepted histories that break promises](bug-fault-checker-exemptions.md)
- [A faulty read at a start overwrote the intact last frame of the log](bug-faulty-read-overwrote-last-frame.md)
- [One faulty read of the manifest destroyed an intact store](bug-faulty-read-truncated-manifest.md)
- [Three rejected steps stopped a slow run for good](bug-few-rejected-steps-renewed-a-ban.md)
- [`--replicas 5` needed five peers even to join a cluster](bug-five-replicas-needed-five-peers.md)
- [A flipped bit in the last log frame was taken for a torn write](bug-flipped-last-frame-taken-for-a-torn-write.md)
- [An existing fork accepted another origin, and refused its own after that id was reused](bug-fork-accepts-other-origin.md)
- [A fork of a fork could not undo a wake](bug-fork-cannot-undo-wake.md)
- [A fork answered zero for totals that it did not have](bug-fork-totals-are-zero.md)
- [A stale server and two empty disks founded an old history](bug-founding-from-a-stale-map.md)
- [A founding ignored a fetched checkpoint](bug-founding-ignored-a-fetched-checkpoint.md)
- [Fragments of a large input let calls start after a pause had returned](bug-fragments-started-calls-after-pause.md)
- [Garbage doubled the memory of a worker with large records](bug-garbage-doubled-large-records.md)
- [A shard elected no leader if its greatest log had no store](bug-greatest-log-without-store.md)
- [A gRPC request without the token took gigabytes of memory](bug-grpc-message-before-token.md)
- [A leader handed over, again and again, to a replica without a majority](bug-handover-without-a-majority.md)
- [A run whose model began to hang took all slots](bug-hanging-run-took-all-slots.md)
- [Hedging counted the wrong call's usage](bug-hedge-usage-of-wrong-call.md)
- [A scan sent records under the history id from before a reopening](bug-history-id-lagged-behind-reopening.md)
- [A server whose disk hung never exited](bug-hung-disk-prevented-exit.md)
- [A voter whose reads hung blocked the replacement of another](bug-hung-voter-blocked-a-replacement.md)
- [Impossible token counts nearly stopped a run](bug-impossible-token-counts.md)
- [Initial memories beyond max_memories were silently dropped](bug-initial-memories-dropped.md)
- [input printed a body that was never sent](bug-input-of-openai-run.md)
- [`input` downloaded the run's status four times, and a test of its transfer size failed on a slow machine](bug-input-repeats-the-status-request.md)
- [An interrupted delete took effect after a later command had succeeded](bug-interrupted-delete-overtaken.md)
- [A bug in the agents' code cost up to seven times as many calls before the pause](bug-invalid-replies-delayed-the-pause.md)
- [A key after # or ; in a model URL was stored and served](bug-key-after-separator.md)
- [A key in the path or host of a model URL is stored](bug-key-in-url-path.md)
- [A keyed edit that repeated its id was refused](bug-keyed-edit-with-an-id-was-refused.md)
- [A killed Slurm job loses the steps since its last backup](bug-killed-slurm-job-loses-steps.md)
- [Five replicas elect no leader if the only one with links to a majority lags](bug-lagging-center-elects-no-leader.md)
- [A lagging replica served a fork without most of its carried messages](bug-lagging-replica-omits-carried-messages.md)
- [A hung large file operation is noticed late](bug-large-hung-operation-noticed-late.md)
- [A full inbox never reached a worker on a slow link](bug-large-inbox-never-arrived.md)
- [A large input on a slow link ends a worker's session](bug-large-input-ends-session.md)
- [The only worker stayed suspended](bug-last-worker-stays-suspended.md)
- [A leader that received only small packets stopped every run](bug-leader-received-only-small-packets.md)
- [A leftover process of a larger cluster prevented 404 for good](bug-leftover-process-prevented-404.md)
- [Prefetched tasks and a second model name exceeded the limits on calls](bug-limits-ignored-prefetching-and-model-names.md)
- [A shard that was restored from a copy made before the upgrade still voted](bug-log-from-before-the-upgrade-voted.md)
- [A lost record pinned its shard, and took records that a replica still had with it](bug-lost-record-pinned-its-shard.md)
- [One replica's lost tombstone replaced saved steps on all three](bug-lost-tombstone-spread.md)
- [Lowering the maximum cost repriced earlier calls](bug-lower-maximum-repriced-calls.md)
- [Lowering the budget of hedging or prediction had no effect](bug-lowered-speculation-budget.md)
- [Maps omitted the room of every idle agent, and the live map all rooms](bug-maps-omit-rooms.md)
- [Flips in different tables of the message index were never repaired](bug-message-index-never-repaired.md)
- [Replies to mildly truncated prompts were saved](bug-mildly-truncated-prompts.md)
- [A file with the content of another stopped the server at every start](bug-misdirected-file-stops-server.md)
- [A misspelled query parameter was ignored](bug-misspelled-query-parameter-was-ignored.md)
- [Rows that were appended in another encoding became garbled text](bug-mixed-encodings.md)
- [A shard stays down if the store of every replica fails to open](bug-no-store-opens.md)
- [Prompts full of numbers paused a run as truncated](bug-numbers-taken-for-truncation.md)
- [A stricter rule for credentials refused older backups](bug-older-backup-refused.md)
- [One URL that answered 404, or one misconfigured worker, paused the run](bug-one-bad-worker-or-url-pauses-run.md)
- [One run's first `follows` or long paths restart the coordinator](bug-one-run-restarts-coordinator.md)
- [One request to stop `outstep run` abandoned the calls in flight](bug-one-sigterm-abandoned-calls.md)
- [The value of an ordinary header became [redacted] in saved speech](bug-ordinary-header-redacted.md)
- [An outage pauses a run if one step was rejected just before it](bug-outage-after-rejections-pauses-run.md)
- [A model outage was blamed on one step, and the run stayed paused](bug-outage-blamed-on-step.md)
- [An outage with status 409 is blamed on a briefly rejected step](bug-outage-with-409-pauses-run.md)
- [A key that contained another configured value was not redacted](bug-overlapping-secrets.md)
- [Paid calls that omitted the budget's name counted as free](bug-paid-calls-without-usage-were-free.md)
- [Filters on a Parquet export returned no rows](bug-parquet-page-index.md)
- [A partition between the majorities of two shards stopped the run](bug-partition-between-majorities.md)
- [A run with large messages nearly stops between the majorities of two shards](bug-partition-stalls-inboxes.md)
- [A pause erased the cost of responses without usage](bug-pause-forgot-unreported-calls.md)
- [A pause step let hedges spend the budget of later steps](bug-pause-step-budget-surplus.md)
- [A paused run's calls_per_endpoint throttled the other runs](bug-paused-run-kept-endpoint-limit.md)
- [Servers did not log TLS failures between them](bug-peer-tls-failure-was-silent.md)
- [plan was far too low with other agents, a late fork or a replaced model](bug-plan-from-wrong-steps.md)
- [A plan had more cached tokens than prompt tokens](bug-plan-of-late-caching.md)
- [plan cached too many tokens, charged some twice and multiplied the initial size](bug-plan-totals.md)
- [plan priced prompts with other neighbors as those of its pilot](bug-plan-with-other-neighbors.md)
- [One prediction scan stopped every run for seconds](bug-prediction-scan-stalled-all-runs.md)
- [Prefetched tasks counted as unanswered calls](bug-prefetched-tasks-count-as-hung.md)
- [The truncation probe paused a run whose prompts fit](bug-probe-overflowed-context.md)
- [Behind a proxy, the connection timeout did not apply](bug-proxy-connect-timeout.md)
- [assert_step_is_pure passed steps that read the clock](bug-purity-check-misses-clock.md)
- [The purity check passed steps that read the time of day](bug-purity-offsets-canceled.md)
- [SIGTERM canceled Python calls that were joined through another process](bug-python-drain-cancels-joined-call.md)
- [One request to stop abandoned the calls of a Python service](bug-python-duplicate-sigterm.md)
- [Terminating a forked child stopped the Python service](bug-python-fork-signal.md)
- [One frozen Python process blocked its steps in all processes](bug-python-frozen-process.md)
- [The Python service missed a disconnect after a large request](bug-python-missed-disconnect.md)
- [A Python step that returned a NumPy scalar paused the run](bug-python-numpy-values.md)
- [serve_steps failed in a program with its own flags or event loop](bug-python-own-flags-and-event-loop.md)
- [A replaced Python process ran changed code beside the old](bug-python-replacement-runs-new-code.md)
- [A model that rejected 85% of calls at random almost stopped the run](bug-random-rejections-stopped-run.md)
- [An OpenAI agent walked back to a destination that it had reached](bug-reached-destination-revived.md)
- [A read that overlaps a rewind returns discarded steps](bug-read-overlaps-a-rewind.md)
- [Exports, scans, reads and backups joined two histories across a rollback](bug-reads-join-two-histories.md)
- [A voter deleted its old store although it had found a difference itself](bug-receiver-deleted-a-differing-store.md)
- [After a failover, a worker's queue can exceed its memory limit](bug-rechecks-exceed-worker-memory.md)
- [A worker that had once failed was never tried again](bug-recovered-worker-unused.md)
- [A recovery accepted a shard whose only remaining replica was empty](bug-recovery-accepted-an-empty-holder.md)
- [`cluster recover` excluded servers that held later steps](bug-recovery-excluded-servers-with-later-steps.md)
- [A recovery gave up a log whose store was being reopened](bug-recovery-gives-up-reopening-store.md)
- [`cluster recover` on a copy of a cluster removed servers from the original](bug-recovery-of-a-copy-removed-original-servers.md)
- [A recovery undid a decommission that no survivor had heard of](bug-recovery-undoes-a-decommission.md)
- [Redaction changed the error that a retry reads](bug-redaction-changed-retries.md)
- [A Slurm job whose scenario was refused forfeited the budget](bug-refused-slurm-job-forfeited-budget.md)
- [A faulty server's replies changed the prompts and seeds at a working one](bug-rejected-replies-outlived-their-server.md)
- [A step that was always rejected no longer paused the run after a failover](bug-rejected-step-after-failover.md)
- [A relay that knew no leader held its workers' records forever](bug-relay-without-leader.md)
- [Relayed elections repeated on a slow link](bug-relayed-elections-repeated.md)
- [Commands, workers and servers of different releases ignored each other's new fields](bug-releases-ignore-new-fields.md)
- [Removed servers that booted again served an old history](bug-removed-servers-served-an-old-history.md)
- [A repair copied one peer's loss of a key, although another peer had it](bug-repair-copied-missing-key.md)
- [A replica that was repaired from a wrong peer helped to outvote the correct one](bug-repair-outvotes-correct-replica.md)
- [A replaced server was ready before its replicas were rebuilt](bug-replaced-server-was-ready-early.md)
- [verify --rerun reported a correct record as different after a model change](bug-rerun-before-model-change.md)
- [`verify --rerun` failed for a step that had needed a seventh reply](bug-rerun-ended-a-long-chain.md)
- [verify --rerun ignored calls_per_endpoint](bug-rerun-ignores-endpoint-limit.md)
- [`verify --rerun` refused a fork that had reused every step](bug-rerun-of-a-reused-fork-was-refused.md)
- [`verify --rerun` passed a usage budget by up to 63 calls](bug-rerun-passed-budget.md)
- [A reset worker connection let a run exceed its limits on concurrent calls](bug-reset-connection-exceeded-limits.md)
- [A restart forgot that a store was invalid or damaged](bug-restart-forgets-corruption.md)
- [A recovered copy stopped the original's majority after a restart](bug-restart-forgot-a-proven-copy.md)
- [A restore forgets what the run spent after its backup](bug-restore-forgets-spending.md)
- [A replica whose files were restored from an older copy still voted](bug-restored-log-voted.md)
- [A resubmission silently removed two limits](bug-resubmission-drops-limits.md)
- [One URL's Retry-After delayed steps at all URLs, even after its removal](bug-retry-after-applies-to-other-urls.md)
- [One long Retry-After stopped hedging and prediction for up to a day](bug-retry-after-stopped-speculation.md)
- [A retry's `Idempotency-Key` changed at a failover, and stayed after a refused reply](bug-retry-idempotency-key.md)
- [A returning server deleted its disputed replica](bug-returning-disputed-replica-deleted.md)
- [Reuse copied "Not delivered" for an agent that the fork had added](bug-reuse-copies-bounce.md)
- [Reuse missed agents that follow an adjacent id, in a fork that shifts the indexes](bug-reuse-misses-adjacent-follows.md)
- [Reuse skipped the leading steps of a canceled or interrupted origin](bug-reuse-skips-stopped-origin.md)
- [A server restart turned a fork's reuse into calls](bug-reuse-stops-at-election.md)
- [A disk that had returned to a block-level snapshot still voted](bug-reverted-disk-voted.md)
- [A rollback of shard 0 lost a model change unnoticed](bug-rollback-lost-a-model-change.md)
- [A rolled-back catalog made the coordinator delete a run from intact shards](bug-rolled-back-catalog-dropped-a-run.md)
- [Maps with rooms exceeded a server's memory budget for reads](bug-rooms-exceeded-read-budget.md)
- [A scrub missed the loss of the files that describe a log](bug-scrub-misses-log-metadata.md)
- [A scrub found no corruption in a store that could not be opened again](bug-scrub-misses-manifest.md)
- [One 4xx made an OpenAI run differ from lockstep](bug-seed-lost-after-refusal.md)
- [A log accepted a segment that it wrote before its disk was rolled back](bug-segment-of-abandoned-history.md)
- [A reply that the server aborted changed the retry's seed and prompt](bug-server-abort-changed-retry.md)
- [--set replaced a list with a mapping, and kept a key set to null](bug-set-replaces-list.md)
- [--set with an index in brackets added a key](bug-set-with-brackets-added-a-key.md)
- [The settings of many runs made one message to a worker very large](bug-settings-exceeded-message-size.md)
- [Several faulty URLs paused a run although another worked](bug-several-faulty-urls-pause-run.md)
- [A hang of all of a shard's disks caused an election](bug-shared-hang-caused-an-election.md)
- [The workers of a stopped `outstep run` kept making calls](bug-sigstop-kept-calling.md)
- [Every silent OpenAI agent with a neighbor got an extra call](bug-silent-agents-wake-neighbors.md)
- [A run stayed slow after a rate limit had ended](bug-slow-after-rate-limit.md)
- [The dashboard showed a healthy run with slow calls as stalled](bug-slow-calls-shown-as-stalled.md)
- [Slow calls that share a worker or endpoint are taken for a hang](bug-slow-calls-taken-for-hang.md)
- [A slow run made a fast run's healthy calls be canceled and repeated](bug-slow-run-canceled-calls-of-fast-run.md)
- [A worker on a slow link started calls for seconds after a pause had returned](bug-slow-worker-calls-after-pause.md)
- [After a failover, one worker on a slow link stopped the run](bug-slow-worker-stops-run.md)
- [Calls are repeated when a model server suddenly slows down](bug-slowdown-repeats-calls.md)
- [A budget grant of the Slurm script undoes a change of the run](bug-slurm-grant-undoes-changes.md)
- [The Slurm script signaled process ids that its steps no longer had](bug-slurm-signaled-reused-ids.md)
- [A space after each delimiter became a part of every text](bug-space-after-delimiter.md)
- [A spent quota with a long Retry-After never paused the run](bug-spent-quota-with-long-retry-after.md)
- [A repaired file was reported as damaged again](bug-stale-damage-report.md)
- [Uploads through a frozen server blocked every large submission and restore](bug-stalled-uploads-kept-their-permits.md)
- [A start on a full disk panicked](bug-start-on-full-disk-panicked.md)
- [A brief read error at startup halted an intact store until the next restart](bug-startup-read-error-halts-store.md)
- [A worker that lacked CPU time lost its session, and its calls were repeated](bug-starved-worker-lost-its-calls.md)
- [A status joined a pause with the clocks after the resume](bug-status-joined-pause-with-later-clocks.md)
- [An exception that mentioned insufficient_funds counted as a spent quota](bug-step-error-taken-for-quota.md)
- [An intact record store was discarded because its log was shorter](bug-store-discarded-for-a-shorter-log.md)
- [A Raft stream was reopened without a sender](bug-stream-reopened-without-a-sender.md)
- [One worker's stuck id lookup blocked the completion, pause and cancellation of every run](bug-stuck-lookup-blocks-barriers.md)
- [A survivor that missed a recovery was taken for the original of a copy](bug-survivor-taken-for-an-original.md)
- [The template check skipped everything after an index beyond its sample](bug-template-check-stops-early.md)
- [Templates misordered amounts, took 1 for false and sent printf errors](bug-template-comparisons.md)
- [Templates misread lists that Python wrote to a CSV file](bug-template-python-lists.md)
- [Templates counted the bytes of a list, and took the id 7 for other than 7.0](bug-template-reads-bytes.md)
- [Tests failed through a shared disk and a reused port](bug-tests-disturbed-each-other.md)
- [steps: 5.000 was read as 5](bug-thousands-separator-in-scenario.md)
- [Tests failed intermittently](bug-timing-assumptions-in-tests.md)
- [A spreadsheet's row of totals became an agent](bug-totals-row-became-an-agent.md)
- [A replica with a truncated or missing log segment still voted](bug-truncated-log-voted.md)
- [Truncated prompts in other languages were not noticed](bug-truncation-of-dense-text.md)
- [A low limit on one run's key held another limited run at the same rate](bug-two-key-limits-slowed-both-runs.md)
- [A run whose model had never answered took a neighbor's slots](bug-unanswered-run-exceeds-its-share.md)
- [Calls are repeated and saving stalls at the highest rates, for no known reason](bug-unexplained-repeats-and-stalls.md)
- [A server that accepted no connection counted as up](bug-unreachable-server-counted-as-up.md)
- [Requests without the token held every HTTP socket](bug-unsent-body-holds-sockets.md)
- [Refused TLS handshakes and early 429s counted as billed](bug-unsent-calls-billed.md)
- [A truncated or contradictory backup looked complete](bug-unusable-backup-looks-complete.md)
- [A restore that did not fit filled the disks and stopped the servers](bug-upload-filled-the-disks.md)
- [An upload filled the disk of a server that was down meanwhile](bug-upload-fills-absent-server.md)
- [The model's URL entered the prompt of a retry](bug-url-in-retry-prompt.md)
- [Only the first of several URLs that differed by their key was called](bug-urls-that-differ-by-key.md)
- [Usage names beyond 256 were left out of the totals](bug-usage-names-dropped.md)
- [Replies without usage were free under `max_usage_per_second`](bug-usage-rate-ignored-unreported-replies.md)
- [`verify` rejected an intact fork after a rollback of its origin](bug-verify-rejected-a-restored-fork.md)
- [Waiting reads below their limit exhausted memory or CPU](bug-waiting-reads-exhausted-a-server.md)
- [A server without a quorum answered 409 for a snapshot that another had served](bug-waiting-snapshot-refused-without-quorum.md)
- [OpenAI agents walked at half speed or far off their line](bug-walk-not-straight.md)
- [One worker that could not open new connections stopped the run](bug-worker-without-new-connections.md)
- [A correct leader copied the wrong key of one follower](bug-wrong-key-of-follower-spread.md)
- [A replica served a changed value under valid block checksums](bug-wrong-value-is-served.md)
- [A scenario value such as #ff0000 or >5 was silently dropped](bug-yaml-drops-values.md)
- [One zone held a shard's majority in a healthy cluster](bug-zone-held-a-majority.md)

# Journal

Each entry records one bug or design decision: the problem, the options with their measurements, and what failed. Its figures belong to the
commit and machine that it names. [The manual](../README.md#documentation) describes the current product.

## Scheduling

- [readiness-rule](readiness-rule.md): when a step may start, its sources and its tests.
- [scoreboard](scoreboard.md): the spatial index that applies the rule, and its cost per step.
- [births](births.md): reusable indexes, and records that name agents by id.
- [guessed-inboxes](guessed-inboxes.md): messages in the next step, without lockstep.
- [inputs](inputs.md): who closes a step, and a list that no failover reads.
- [coordinator-core](coordinator-core.md): one pure coordinator for the server and the simulation.
- [dispatcher-packages](dispatcher-packages.md): splitting the dispatcher without changing a decision.
- [last-step](last-step.md): extending a run in place, and pausing every agent at one step.
- [reloading-one-run](reloading-one-run.md): keeping one run's extension, reload or panic from interrupting the others.
- [coordinator-cost](coordinator-cost.md): the CPU time of a call with 1,000,000 agents, and work that paused other runs.
- [many-active-runs](many-active-runs.md): making the cost of a call independent of the number of runs and workers.
- [rounds](rounds.md): one scheduling loop for 1,000 runs, which works in rounds on several cores.
- [studio](studio.md): admission, the overload limit, commands and failovers with 1,000 runs on 4,000 workers.
- [groups](groups.md): weights, priorities and budgets that several runs share.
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
- [slowdowns-and-random-rejections](slowdowns-and-random-rejections.md): calls in a model's queue, and what kept that controller slow.
- [latency-near-the-target](latency-near-the-target.md): a healthy backend that the window mistook for a queue.
- [second-admission-controller](second-admission-controller.md): the generator of backends, and the previous controller.
- [first-admission-controller](first-admission-controller.md): its predecessor, the first window, and the health of endpoints.
- [circuit-breakers](circuit-breakers.md): outages, own failures and skipped steps.
- [unattended-job](unattended-job.md): the main job through outages and crashes, without a command.
- [failure-attribution](failure-attribution.md): whether a step, a path or an endpoint causes a failure.
- [budgets](budgets.md): reserving calls so that no crash exceeds a budget, and estimating unknown costs.
- [shared-accounts](shared-accounts.md): keeping exact counts of calls without a ledger entry for each run and worker.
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
- [peers](peers.md): side by side with Ray and asyncio, and why the gaps in CPU time remain.
- [optimizations](optimizations.md): what each optimization gains by itself, and the rate against de8214a.
- [optional-mechanisms](optional-mechanisms.md): each optimization switched off by itself, and which were deleted.
- [peak-rate](peak-rate.md): what limited the highest rate, and the changes that recovered it.
- [time-breakdown](time-breakdown.md): the main job at full size on nine machines, and where its time goes.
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
- [compression](compression.md): compressing large values once, at the worker, and giving large runs their own files.
- [fair-record-queues](fair-record-queues.md): keeping the backlog of a run with large records from delaying the others.
- [raft-membership](raft-membership.md): a Raft id for each disk, configuration changes, and losing a majority.
- [history-integrity](history-integrity.md): never continuing from steps that a rollback discarded.
- [replica-copies](replica-copies.md): raising the rate of a checkpoint as far as the latency of runs allows.
- [archive](archive.md): increments of every run in a bucket, deletions and rollbacks.
- [offloading](offloading.md): old records as a cache of the archive; built and withdrawn.
- [backup](backup.md): copying a run consistently while it advances.

## Storing and reading records

- [sealed-segments](sealed-segments.md): why finished steps stay in Pebble.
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
- [conversations](conversations.md): all turns in one call, contested objects without an arbiter, and what bounds a feed.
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

[bugs/](bugs/README.md) has an entry for each bug: its symptom, cause, fix and tests.

// Package faults runs real outstep processes under injected faults and checks
// the five promises from the outside. docs/internals/testing.md has the commands.
//
// # Checks
//
// The harness serves the model and records every call. Readers on every server, on both sides of a partition,
// record statuses, records and snapshots. At the end, the exports of all remaining servers must be equal.
// Package history then checks each promise:
//
//  1. Every record is a recorded response to the input that an independent neighbor search gives, or an idle
//     step that follows from such a response. "outstep verify" agrees.
//  2. No two reads of a record differ, saved_steps never falls, and the model received only exported states
//     (unless prediction is on).
//  3. Every served body equals the export. No request gets 404, or 409 for a step that was reported as saved.
//     After the recovery, every server serves reads, and what was served beyond the export is served again.
//  4. No call of step s starts before the model has returned every record of step s - 64.
//  5. min_step advances during the fault, and never stays unchanged for 20 s while a majority exists.
//
// It also checks the calls. Equal idempotency keys had equal bodies, no idle step took a call, budgets hold by
// the model's own count, and the reported usage covers what the model billed. Repeated calls are limited as in
// docs/reference/guarantees.md, where a fault that can cut off every worker may repeat one call for each agent.
// Hedges and predictions have their own budgets. The observations before a rollback are compared with each other.
//
// # The matrix
//
// TestMatrix injects faults of processes, the network, disks, the model and clients. Each general fault has
// 40 settings, of which OUTSTEP_FAULTS=full takes five and OUTSTEP_FAULTS=exhaustive all. A setting combines:
//
//   - a topology, from 1 shard on 3 servers to 6 on 6;
//   - hedging and prediction, off or on;
//   - a workload: in the plaza, half of the agents form one crowd, and the straggler holds the skew at 64;
//   - a model: deterministic, the stub, or different on every attempt, because a repeated deterministic call
//     would hide a lost record.
//
// Every fault also runs as idle_NAME, with idle periods, max_neighbors and private values that are stored as
// deltas. The flag -seed chooses the events of the cases named *random_*. Those overlap faults, and draw damaged
// logs, restored files, stale cluster maps and replicas that lag during a submission.
//
// Faults that concern rollbacks, budgets, backups, forks, large values, prefix caches and standbys have their own
// settings. After a rollback, the run must either continue with correct records, or make no call and refuse
// to resume until it is rewound. Scripted towns force situations that random walks rarely reach, such as an agent
// at exactly the blocking distance. Further tests lower thresholds, so that a small town
// reaches the code for large ones; -run WithRegions is one of them.
//
// # Remote effects
//
// The cases named remote_* add rooms, follows, messages, totals, travel and param_changes, with a lookahead of 1 to 16.
// The checker derives every inbox and total from the export. Each message must reach exactly one saved call, an agent
// that waits for a message must get no call, and the lookahead replaces 64 in promise 4. OUTSTEP_FAULTS=exhaustive
// repeats the other faults in this way, as remote_any_*.
//
// # Relays
//
// The cases named relay_* lower the number of workers above which servers relay sessions. Those named many_workers_*
// reach it with 240 workers on servers of one core, and also leave servers 5% to 8% of that core. Those named
// collected_reports_* lower the thresholds at which workers hold waiting tasks and collect their reports.
// In *_in_rounds, the coordinator collects them too.
//
// # Corruption
//
// The cases of -run TestCorruption flip single bits in every kind of file, on running and stopped servers, during
// moves and on all replicas at once. Others change a record behind valid block checksums. No server may stop, the
// flipped bits must disappear from the files, and a final "outstep cluster scrub" must find nothing. -seed chooses
// the bits.
//
// # Membership
//
// The cases of -run Membership cover five replicas, healing, zones, added and decommissioned servers, faults during
// a move, returning old disks, "cluster recover" and upgrades. Besides the checks above, they require that
// saved_steps rises at least every 2 s and that no call is repeated. The first limit does not apply while a majority
// is lost or every disk is slow. The second does not apply when saved steps are lost or the first release's workers
// are killed. Random overlapping faults have only the first limit, between their rounds. After each change, the
// replicas must be balanced, and exactly the voters must have a directory for the shard.
//
// The cases of -run Membership/hung_ block the writes of one disk, or all its operations, and the server's log. They do
// so at random moments, during a start and at each phase of a move. Saving may then pause for 3 s.
//
// The upgrade cases build the first release from the Git history, and are skipped without it. A server that is
// added during a case has proxies only toward its --peers. The cases named emptied_* block those, so that the first
// servers stay empty.
package faults

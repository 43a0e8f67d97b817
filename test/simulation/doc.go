// Package simulation runs a cluster in virtual time, under faults drawn from a seed.
//
// The replica core, Raft log, record store, placement core, coordinator core and workers' call tables are
// the real ones, on in-memory disks that lose unsynced writes in a crash. What does I/O
// around them is replaced, and so is the model service. Equal seeds give equal executions.
//
// # Seeds
//
// A seed determines a small town, its limits and budgets, and faults of servers, disks, workers and the network,
// many of them during an election. The model answers differently on every attempt, and sometimes fails. An operator
// resumes, rewinds, raises budgets and resubmits until each run is complete. The seed's range selects its kind:
//
//	First seed     Adds                                        -run                Count flag
//	1              (three fixed servers)                       'TestSeeds$'        -seed-count
//	1,000,000,000  a prefix cache, and so temporal blocks      PrefixCache
//	2,000,000,000  idle periods and deltas                     IdleSteps           -idle-seed-count
//	3,000,000,000  three to seven servers that change          MembershipChanges   -membership-seed-count
//	4,000,000,000  regions, with agents that cross borders     WithRegions         -region-seed-count
//	5,000,000,000  frequent disk faults                        DiskFaults          -disk-seed-count
//	6,000,000,000  corrupt logs and record stores              Corruption          -disk-seed-count
//	7,000,000,000  remote effects, to one of the kinds above   RemoteEffects       -remote-seed-count
//	9,000,000,000  missing keys, to the corrupt stores         MissingKeys         -disk-seed-count
//	10,000,000,000 births and removals, to most kinds          WithBirths          -birth-seed-count
//	12,000,000,000 a short message_delay and guesses           WithGuesses         -guess-seed-count
//	13,000,000,000 external inputs and changing limits         WithInputs          -input-seed-count
//
// A seed with remote effects draws some of: rooms, follows, a lookahead, messages, overflowing inboxes, counters,
// fast paths and resubmitted param_changes. Its runs may begin with the periods, messages and totals of a fork.
//
// -run CollectedReports with -report-seed-count repeats these kinds with workers that collect their reports.
// -run ExtensionsAnd with -last-step-seed-count adds extensions and pause steps. -first-seed counts from the start
// of the kind's range, -keep-going continues after a failure, and -log-events prints the execution. -run Planted
// with -plant-bugs compiles in each planted bug, and requires that a test catches it. -update-hints records
// which seed or scenario did, so that the next search is short.
//
// -run ServiceVersions with -version-seed-count deploys new code during the runs, and lets stale code answer.
//
// -run 'LaggingCenter|RelayedElections' with -relay-seed-count leaves five replicas only the links of one that lags.
//
// -run UnprotectedRollbacks reverts a disk while its peers may be unreachable. It skips a seed that fails after the
// trigger of that known bug.
//
// The creation of a fork, reuse, logs of data directory 2 and the return of a server that was declared lost are not
// simulated.
//
// # Checks
//
// The oracle checks the following. Its exemptions, most of which apply after a rollback, are stated beside each check.
//
//   - No applied entry or saved record changes, a term has one leader, acknowledged writes are durable, and no read
//     is stale.
//   - A membership change keeps the quorum and promotes only a learner that has caught up. No voter is deleted.
//   - A record's input is the saved history, the skew limit holds, and every completed run equals lockstep.
//   - Every request has the neighbors, inbox, totals and params of that history, so each message is delivered once.
//     No step gets other params once it has been sent.
//   - An input is accepted for the lowest step that no call has, is listed once, and reaches the right call.
//     A step begins within the current max_skew and min_step_duration.
//   - The saved catalog entry accounts for the service version of each record, and accepts one only after a pause.
//   - No call starts after a pause or cancel is saved, above a pause step, or for an idle step.
//   - No successful call is repeated. Reported calls cover the billed ones, which never exceed the budget.
//   - No region refuses an update or leaves an agent at the lowest clock without work.
//   - Once the faults end, every request is answered, every run completes, and all servers have one cluster map.
//     The replicas of each shard then have equal content checksums.
package simulation

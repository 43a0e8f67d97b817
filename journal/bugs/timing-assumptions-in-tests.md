# Tests failed intermittently

**Found.** A model tester of the test suite saw `make race` fail on unchanged code, and reproduced each failure with an injected delay.

**Cause.** Each test assumed an order that the product does not promise. `startSession` assumed that no relay wins the first session.
`TestHost_LeaderReplacesADeadSocketForEntriesWithinItsTerm` needed a term to survive disk stalls.
`TestSession_ReconnectsDuringTheMessageInterval` needed an echo before the interval began. `TestFetch_IsRetriedSharedAndCached` assumed
that the second task requests its private value before the shared fetch ends; a later request fetches it again, which is harmless.

**Fix.** In that order, the tests wait for the direct session, run in virtual time, wait for the heartbeats to stop, and wait for a
fetch that shows that the second task has joined. Their assertions and bounds are unchanged. `.ci/run` also ends its background
simulation when a step fails.

**A fifth.** `TestRelaysWithTLSCarryTheLargestRecordsAtTheFileLimit` timed out in 1 of 4 runs under load. Its setup waited for 5 sessions
on every server, but the coordinator's keeps each of 90 with a probability of 4.8%, so the wait usually had to end before the workers
moved. It now waits for all 90 sessions, with 20 on each of two servers.

**A sixth.** `TestTheSlurmScriptContinuesWithinTheBudgetAfterAJobDies` failed once on a port in use. It waited only for the killed job's
shell, and now also for its servers' ports.

**A seventh.** `TestARunWithABrokenBackendLeavesTheSlotsToAnother` used a closed port as its refusing backend. Another test's model once
got that port and answered, which failed both tests. The port is now reserved.

**An eighth.** In `TestHost_NewServersWithDifferentPeersDoNotStopEachOther`, a server whose only peers refuse it stops after 2 s, as
designed, unless the restarting cluster reaches it first. It once did not. The test now runs in virtual time.
The race detector crashed in that bubble, so the tests of hosts in virtual time use one processor, with which 179 runs passed.

**A ninth.** `TestHost_RestoredReplicasContinueAfterTheirShardHasMoved` stopped three nodes in turn with a healing delay of 500 ms. If
the first took longer to stop, the others correctly healed its replica onto the fourth. 239 runs under load did not show that, but a delay
of 2 s after the first stop did in 5 of 5. Healing is now off before the fourth node starts. On a starved machine, the moves of two
neighboring tests also exceeded their timeout, so that file's long tests now run in virtual time.

**Real leases.** The tests of `internal/worker` and `internal/rpc/routing` used real leases of 2 s and real probe timeouts, which a busy
machine could exceed. They now run in virtual time on pipes, except for the one that freezes a process. The packages take 3.4 and 0.6 s instead of 12 and 6 s.
The cost is that they use one processor, and that only the tests on real processes now run this code on TCP.

**The harness's file system.** A server in a power-loss case stopped with "no such file" for a table's copy. The harness opened each new
file a second time by name, and the store had removed it in between. It now duplicates the descriptor:
`TestAFileThatIsRemovedDuringItsCreationCanBeWritten`.

**A lost power cut.** Under `nohup`, a server inherited an ignored SIGHUP, so it survived a simulated power loss in its first milliseconds. The harness now
restores the default for its processes.

**A late write.** `TestVerifyFiles_RewritesTheFilesThatDescribeTheLog` flipped a bit of `END` and sometimes found it intact. A replica saves
its last commit index up to a second later, and in each of 8 traced failures that write had overwritten the bit. The test now applies the
damage again only if the log was saved meanwhile. It passed 180 of 180 runs under the same load, and fails if `END` is not compared.

**A salvage that did not happen.** The planted bug `salvage_without_index` escaped in 2 of 15 runs. Once, the damage halted the store, so a
checkpoint replaced it and no salvage ran. Once, the replicas' conflict appeared after the scrub, and the case only timed out. The case now
damages the index again after each checkpoint, and refuses a conflict in the cluster's status too. It then caught the bug in 36 of 36 runs.

**Idle sessions did not move.** `TestRelaysWithTLSCarryTheLargestRecordsAtTheFileLimit` timed out again, with 89 of 90 sessions on the
coordinator's server. An idle session gets only its first message, and all had got theirs before the busy coordinator counted them. A delay
of 1.5 s in its loop reproduces that. Users lose nothing, since a worker's first task asks it to move. The test now starts six workers
before the others, and passes with that delay. Its assertions are unchanged.

**Repairs in turn.** `TestRepair_CheckpointCopiesNoStoreThatLacksAKey` once ended with a halted store. It did so in 6 of 243 runs of 14 race builds
on two cores. In the two that we traced, the comparison before a copy had evidently timed out, so a second replica lacked the key too, which is a known issue.
The repairs then took about 10 s each, and both clusters had healed a few seconds after the test's 30 s. The test is unchanged.

**No leader yet.** `TestRestoreRefusesDamagedFilesAndExistingRuns` got 503 for a plain HTTP upload if it was the first user of a shared cluster on loaded
cores. A shared cluster is now handed out only once its servers are ready.

**A stream without a sender.** `TestHost_HandOverMovesEveryLeader` failed once in `make race`: after a restart, a node was not ready within 30 s. It then passed
2,536 runs in 64 processes on 32 cores. The cause was a real stall, but in the tests' own gRPC connection, which had never received the transport's fix for
[streams that gRPC reopens](stream-reopened-without-a-sender.md). Delays on the sockets alone did not reproduce it in 400 runs, and in virtual time gRPC's retries
kept the clock from advancing. With a further delay of up to 20 ms between the creation of a stream and its first message, and six restarts, 12 of about 850 runs
failed that way. Each failure followed a sender that waited for the status of its failed stream. With the fix, none of over 700 runs had a failure or such a sender.
The original failure left no log, so this is the only cause that we reproduced, not a proven one.

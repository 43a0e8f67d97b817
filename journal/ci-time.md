# The time of CI

**Problem.** `.ci/run` took 1,766 to 2,164 s on 32 cores, and stopped at its first failure. Its steps ran in turn, except for the simulation.

## Where the time went

These are CPU-seconds at 14321e1b, measured on a machine that was busy with other work. The simulation's are extrapolated from 16 seeds of each
kind and from 9 of 160 planted bugs, and the matrix's from its earlier 15 minutes at 80% of 32 cores.

| Work | CPU-seconds |
| --- | --- |
| The fault matrix, 858 cases | about 22,000 |
| Its 45 binaries, from an empty cache | 1,000 |
| The simulation's seeds, and its planted bugs | about 1,700 and 2,000 |
| `test/e2e` with the race detector | over 1,000 |
| `workload`, `replica`, `dispatch` and `store` with the race detector | 281, 218, 211 and 172 |
| `test/simulation` in `go test ./...` | 458 |

The sum is about 34,000 CPU-seconds, or 18 minutes of 32 cores. So no order of the steps is faster than that, and the aim was to leave no core idle.

## Changes

- **The longest cases ran last.** The matrix listed them first, but `t.Parallel` releases subtests in about the reverse order: in three trials with
  661 subtests, the last to start were among the first 160. Cases take 6 to 95 s, so the matrix ended with a few long ones on an idle machine.
  `caseGroup` now starts them in order. A case still has two cores.
- **Disjoint cores** (since replaced, see below). Packages that wait for real timeouts get 5/8 of the cores, at most six packages of each run at a time. The compiler, the linker and
  packages in virtual time get the others. `go test -exec` moves each test binary, so the README's `go test ./...` remains one command.
- **Idle priority.** The seeds and planted bugs run under `SCHED_IDLE`, which yields a core at once, whereas `nice` only shortens the time slice.
  Confined to 12 cores with the builds, they would have needed about 10 minutes, while the other 20 were a third idle.
- **Two runs, not three.** The race detector's run keeps its files in memory. `go test ./...` now runs on the disk, which replaces the third run of the
  storage, server and end-to-end tests. The build cache is in memory, because builds had delayed syncs by 4 s
  ([bugs/tests-disturbed-each-other.md](bugs/tests-disturbed-each-other.md)).
- **No race detector without goroutines.** `dispatch` needed 240 s on one core. The lint for pure packages turned out to allow the `go` statement,
  `errgroup`, and anything in tests, so it now forbids those in the seven skipped packages. `scoreboard` and `coordinator` keep the detector, since their tests run tiles
  concurrently. So does the simulation, whose concurrent seeds would show state that the skipped packages share.
- **One thread for llama.cpp.** At a load average above 100, six threads had not finished after 600 s, nor after 200 s with `OMP_WAIT_POLICY=passive`.
  One thread took 185 s, and runs beside the other tests.

## Rejected

- **Starting `straggler` cases from a recorded state.** Their warm-up took 3.5 and 3.9 s of 10 s, so 190 cases would save about 45 s of the
  matrix. Each topology, model and mode would need its own recording of data and calls, and the faults would meet a coordinator that has loaded its state.
- **Cheaper cases.** A case on five servers spends half of its CPU time in the kernel, and its profile is flat: syncs 9%, and nothing else above that.
  The harness is 16% of the matrix.
- **More cases at once.** At one core for each, 100 long cases passed, but stragglers have failed that way ([fault-harness.md](fault-harness.md)).
- **`GOTMPDIR` for all steps.** It also moves `t.TempDir`, which would have taken the tests off the disk.

## Measured

On 32 otherwise idle cores, everything before the fault matrix ended after 806 s. The race detector's run is its longest step, at 610 s, and nearly all of that is
`test/simulation` on 12 cores. A package's timeout therefore follows the cores that it gets: 27 minutes, since 10 expired on a loaded machine.

Beside other work, the matrix took 1,258 s, and three cases missed their bounds: `salvage_without_index`, `temporal_blocks` and `idle_brief_outages`. Each passed on an
idle machine, unchanged. They have the thinnest margins.

A planted bug whose hint is stale starts a search without a timeout. With "no catch-up wait", some seeds repeated a failing load without end, and one search reached 35 GB.
A seed now fails after 5,000 loads.

## Precedence instead of disjoint cores

**Problem.** That design took 1,920 s and failed five tests. Two had causes in the product ([reads](bugs/undelivered-messages-stalled-the-cluster.md),
[repairs](bugs/slow-repair-postponed-the-next.md)). In a scrub test, a poll and the assertion were due at the same virtual instant: 220 of 1,000 runs failed.
But the schedule made such faults likely. Up to 132 tests shared 20 cores, while 12 were reserved for work without any timeout.

CPU-seconds of each package, at a load average of 100 to 190:

| Package | Ordinary build | Race detector |
| --- | --- | --- |
| `test/e2e` | 980 | 4,890 |
| `test/knownbugs` | 280 | 95 |
| `store` | 115 | 280 |
| `replica` | 60 | 275 |
| `test/faults`, `test/dashboard` | 190, 115 | 15, 125 |

**Changes.**

- Only tests in real time have normal priority, on all cores, four packages of each run and nine tests of each package at a time. Everything else is in the idle class.
- Under the race detector, an end-to-end test has a cluster to itself, which later tests reuse. A server applies entries in order, so there one test's large request delayed all others
  beyond 2.5 s, however many cores were free. This raised the package to 7,500 CPU-seconds on a loaded machine, since an idle cluster takes 0.4 cores in that build.
- The seeds ran twice, in `go test ./...` and in `make simulate`. The race detector ran every scenario of the simulation for 590 s on 12 cores, although a simulation has one goroutine. It now runs only concurrent seeds.
- The builds overlap the memory benchmark, which also passed at a load average above 100. They compile without linking, and `go vet` runs only in the lint.
- The longest packages of the ordinary run started last, because `./...` lists `test/` after `internal/`.
- A run prints a `NOTICE` for a fault case that uses two thirds of a limit, for a required event that fewer than six seeds reach, and for a stale hint.

**Measured** in one run, beside some other work and with up to 28% of the cores' time taken by the host. The builds and the memory benchmark ended after 175 s, and the tests in real time
passed after 731 s: 2,790 CPU-seconds in the ordinary build and 7,620 under the race detector. The matrix then used every core, so the idle steps made almost no progress beside it.
The run's CPU time alone is about 30 minutes of 32 cores, so no schedule reaches 25.

One case failed by 4 ms, `idle_random_overlapping_with_hung_disks`. Its round ends just after a restart beside an erased disk, where a voter must wait 1.5 s, and its bound is 2 s.
So the matrix now begins after all other steps, with 14 cases at a time instead of 16.

**Rejected.**

- Longer timeouts and repeated reads under the race detector only. They would have hidden both faults of the product.
- `GOMAXPROCS=4` for the end-to-end tests: 55 CPU-seconds for three tests, against 56.
- The fault matrix in memory. The three cases that missed their bounds had run beside builds on the same disk: their logs show loads of up to 1.2 s and about 100 calls a second, where 280 are usual.
  But the time between a write and its sync is part of what the matrix tests.

Bash 5.2 fails if a trap runs while it parses a command substitution. A loop of those lost 6 of 400 signals, and the Slurm script lost its `USR1` in one test run under load. Its trap is now in a parent process that only waits.

## A whole run of this schedule

At 81bf10b3 it took 2,478 s on an idle machine: 1,207 s before the matrix, and 1,271 s for it. For the last five minutes of the first part, only the
simulation's two steps ran, on about four cores.

One test failed, and the fault was the product's. A rewind read a span's value twice, and Pebble's race build overwrites the first copy of a value from
a blob file. The test failed in 5 of 24 repetitions, and in none of 24 after the fix.

One membership case pauses saving for the 1.5 s of a rollback check, against a limit of 2 s. It measured 2.004 and 1.877 s in the matrix, and 1.68 and
1.71 s by itself. It now runs by itself, with the same limit, seed and workload. A shorter wait after the check would be the real remedy.

## The tail of the first part

| Change | Effect |
| --- | --- |
| The kinds of seeds overlap, and the race detector's seeds are a step of their own. | The race detector's virtual-time steps ended after 998 s instead of 1,187 s. |
| Under the race detector, at most two clusters of each shape stay free. Each idle one took a third of a core. | That step took 8,792 CPU-seconds instead of 9,552, with more tests. |
| `make simulate` has a thread for each core. | With 17 threads it ended last, after 1,286 s, and used 11 cores for its last five minutes. |

The first two rows compare single runs of different commits, and the third change was made after both. The later run, at 6041ecec, took 2,731 s, of which the matrix
took 1,445 s with about the same CPU time as before. It had no intermittent failure; one test failed in both builds, for a new route that answered 200 instead of 404.

**Rare events.** Only 2 of the 200 seeds with inputs reached "reopening after a rollback". Any change of the product draws the seeds anew, so about one
commit in seven would fail for that alone. A kind that lacks an event now runs further seeds, up to 400, and prints a `NOTICE`.

**What stands in the way of 25 minutes.** The steps sum to over 62,000 CPU-seconds, which is 32 minutes of 32 cores, and the matrix has more than half. In a profile of
five `kill_leader` cases, the product had 82%. System calls took 35% of all samples, and the Go runtime's monitor thread 11%, nearly all in its short sleeps. A larger
timer slack should remove the latter, but would change the timing of every case, so we did not try it.

**The rollback check.** In `idle_random_overlapping_with_hung_disks`, the pause was 1.80 s under heavy load: the check's 1.5 s, the election, and 0.26 s until the run was loaded.
Ending the check once an erased peer has answered would bring back [a lost step](bugs/empty-peer-ended-the-rollback-check.md), so the case still runs by itself.

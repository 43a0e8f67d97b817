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
- **Disjoint cores.** Packages that wait for real timeouts get 5/8 of the cores, at most six packages of each run at a time. The compiler, the linker and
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

# A fork of a fork could not undo a wake

**Found by** a model that compared random scenarios with an independent lockstep loop.

**Symptom.** An edit woke an idle agent. A second fork at the same step undid the edit, but the agent was still called, so the
records differed from those of the net edits. A neighbor that was moved away and back also counted as new.

**Cause.** The first fork stored the idle period as ended, and had no input of the previous step to compare with.
[effects-edge-cases](../effects-edge-cases.md) has the details.

**Fix.** A fork records which agents a neighbor woke, and the name and a digest of the ancestor that has the previous input. A second fork reads
that ancestor, restores those periods and repeats the test. If the ancestor is gone, the first fork's input still decides most cases: it has
the cause of each wake, and for every sleeping agent a subset of the true input. Any other case is refused, so no result depends on a deletion.

**Rejected on paper.** The ancestor's uid as its identity, since a restore changes it. A second snapshot in each fork, which is exact
without the ancestor, but needs a new kind of record in the store and in backups.

**Cost.** One bit for each agent in the fork's spec, a second snapshot read, and the refusal. A fork of an earlier release has no such record until
it is resubmitted while its origin exists. Until then it keeps its rule, as does each existing fork of it.

**Found in the fix** by a model tester of the connectors. The first version also refused a new agent beside an idle one, although a new id was in no
earlier input unless a fork has removed agents. Forks now record whether one has.

**A regression.** The Slurm script restored only the direct origin, so it met the refusal although the ancestor had a backup. It now restores
the run that the refusal names, and submits again (`TestTheSlurmScriptRestoresTheAncestorThatDecidesAWake`). Restoring every ancestor
would cost each job the time and space of runs that it rarely needs.

**Test.** `TestForksAtOneStepWakeTheAgentsThatTheirNetEditsWake`. It replaces a test that asserted the old calls for the same edits.
`TestForkOfAForkCanUndoAWake` first showed the bug.

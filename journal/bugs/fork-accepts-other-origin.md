# An existing fork accepted another origin, and refused its own after that id was reused

**Found by** a model tester of forking workflows.

**Symptom.** A fork's id was resubmitted with a `from.run` that lacked the step, or with fewer edits after the origin's deletion. The old fork
continued, and was paid for. Conversely, the unchanged scenario was refused once the origin's id named another run.

**Cause.** Nothing recorded the origin. The command read whichever run had that id, and otherwise compared the fork with itself.

**Fix.** The spec records the origin and a digest of the edits. If the scenario has both, the command reads the fork's own snapshot. Otherwise
it reads the named run, so that servers compare the states, and refuses if that run lacks the step.

An older fork records its origin at the first resubmission that reads it. If that origin is already gone, nothing can tell which run it
was. The command refuses that, and names the override that continues the run from its own copy, `--set from.run=ID`. At first it continued with a notice
above step 0, in the belief that a refusal would strand such forks, but the override works at every step. The Slurm script accepts such a scenario too.

**Cost.** An optional field in the spec, on which no record depends. An older fork whose origin is gone needs the override.

**Test.** `TestAnExistingForkAcceptsOnlyItsOwnOriginAndEdits`, `TestForkOfAnEarlierReleaseRefusesAnotherOrigin` and
`TestForkOfAnEarlierReleaseRefusesFewerEdits`.

**With `reuse`.** Such a fork at first continued with a notice and ignored the removal of edits, because servers compare `from.run` with the reused run
and so refused the override. The command now sends the saved name with the override, and refuses the fork without it
(`TestReusingForkOfAnEarlierReleaseRefusesFewerEdits`).

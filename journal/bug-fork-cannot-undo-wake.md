# A fork of a fork cannot undo a wake

**Found by.** a model that compared random scenarios with an independent lockstep loop.

**Symptom.** An edit wakes an idle agent. A second fork at the same step undoes the edit, but the agent is still called, so the
records differ from those of the net edits.

**Cause.** The first fork stores the idle period as ended, and has no input of the previous step to compare with.
[effects-edge-cases](effects-edge-cases.md) has the details.

**Still open.** A fork would have to store its origin's states and idle periods beside the edited ones. That was not built.

**Test.** `TestForkOfAForkCanUndoAWake` is expected to fail.

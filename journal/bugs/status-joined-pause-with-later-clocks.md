# A status joined a pause with the clocks after the resume

**Found by** a model tester of client histories.

**Symptom.** A status that overlapped a `resume` on a slow server said "paused at step 81" with a `max_step` of 89. No record was wrong.

**Cause.** The server reads the catalog entry, and then the clocks. It read the entry again only if a clock exceeded `steps`.

**Fix.** It also does so if the entry is paused or a clock exceeds its pause step, and starts again if the state or that step has changed.

**Cost.** One more catalog read in the status of a paused run.

**Test.** `TestStatusJoinsNoPauseWithTheClocksAfterAResume`.

# verify --rerun reported a correct record as different after a model change

**Found.** A model tester of the outputs changed the prompt of a run, and reran all of it.

**Cause.** Every step was repeated with the current settings. A run keeps only a digest of earlier ones.

**Fix.** A rerun begins after the last step that an earlier model may have computed, and says so.

**Test.** `TestRerunReportsNoDifferenceBeforeAModelChange`.

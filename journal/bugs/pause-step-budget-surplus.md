# A pause step let hedges spend the budget of later steps

**Found.** A model tester of the core paused a run halfway. After the resume it stopped on a budget that had sufficed without the
pause.

**Cause.** The surplus was projected only to the pause step.

**Fix.** It is projected to the spec's last step.

**Test.** `TestHedgesLeaveTheBudgetOfStepsAfterAPauseStep`.

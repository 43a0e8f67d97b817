# plan priced prompts with other neighbors as those of its pilot

**Found.** A model tester of the outputs noted it from reading.

**Cause.** Another `radius` or `max_neighbors` was refused only where it changes when idle agents wake, although it also sets the
length of a prompt.

**Fix.** It is also refused if a template uses `.Neighbors`. What a service of kind `http` does with them is unknown, so that
stays an assumption of the plan.

**Test.** `TestAPilotWhosePromptsListNeighborsNeedsTheSameNeighbors`.

# plan was far too low with other agents, a late fork or a replaced model

**Found.** A model tester of the outputs compared plans with the runs that followed, which cost 5 to 31 times as much.

**Cause.** Only the positions of the pilot's agents were compared. A fork beyond the pilot was priced by the pilot's first steps. Model
changes were ignored.

**Fix.** Whole initial states are compared. Such a fork samples the last steps, and extrapolates them to its own. The sample begins
after the last model change.

**Test.** `TestPlanDoesNotPriceOtherAgentsByThePilots`, `TestPlanPricesALateForkByLateSteps` and
`TestPlanIgnoresTheStepsOfAReplacedModel`.

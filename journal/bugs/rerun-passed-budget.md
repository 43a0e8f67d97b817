# `verify --rerun` passed a usage budget by up to 63 calls

Found by a model tester of the model connectors. A rerun of a run's one expensive step brought its spending to 761,600 of 500,000
tokens.

**Cause.** The rerun was priced at the run's mean, and started 64 calls at that price.

**Fix.** It is priced at the saved usage of its steps, if that is higher. More than 8 calls run at once only while the budget
covers the run's ceiling for each. Under an exact budget, no response without usage is free.

**Cost.** With a usage budget, the selected records are read once more.

**Tests.** `TestARerunIsPricedAtTheUsageOfItsSteps`, `TestTheMeterAdmitsMoreThanEightCallsOnlyIfTheBudgetCoversTheCeiling`,
`TestRerunOfExpensiveStepsKeepsTheBudget`.

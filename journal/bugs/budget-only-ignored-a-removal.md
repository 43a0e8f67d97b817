# `submit --budget-only` ignored the removal of a budget

**Found by** a model tester of the clients. With `--set model.budget.calls=null`, the command reported success, and the run kept its budget.

**Cause.** The coordinator merged the submitted amounts into the run's, and did not read the keys that `--set` had named.

**Fix.** It removes a budget that such a key names, as an ordinary submission does. A budget that the scenario merely lacks is still kept.

**Test.** `TestABudgetOnlyResubmissionRemovesABudgetByName`.

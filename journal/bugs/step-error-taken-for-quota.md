# An exception that mentioned insufficient_funds counted as a spent quota

**Found.** A model tester of the connectors raised such an exception in a Python step. The run paused at once, and the call escaped
`budget.calls`.

**Cause.** The words of quota errors were searched in the message of any error of any service.

**Fix.** A 422 or 500 of `kind: http` without an error code means a spent quota only with `insufficient_quota`, and always counts as
billed.

**Test.** `TestStepErrorThatMentionsFundsIsNoSpentQuota`.

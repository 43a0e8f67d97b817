# Many cheap calls admitted a full window of expensive ones

A known limit, which a model tester of model calls reproduced: after 10,000 calls of 1 token, 256 calls of 1,000 started together,
and the run spent 266,000 of 100,000.

**Cause.** A steady history lowered the ceiling for a call in flight below the documented 10,000.

**Fix.** That ceiling is a number of tokens, so it never falls for a name that contains `token`. Other names have no known unit
and keep the falling ceiling, which the guide now states, so a thousandfold jump can still pass their estimated budgets by a
window of calls. Until the jump, such a run equals one that costs 1 credit a call forever, which a fixed ceiling holds at 8 calls
at once. `max_usage_per_call` tells them apart.

**Cost.** A run of very cheap calls slows down earlier before its token budget.

**Test.** `TestCheapCallsAdmitNoWindowOfExpensiveOnes` in package `dispatch`.

`TestACostJumpKeepsABudgetThatIsNotInTokens` is expected to fail.

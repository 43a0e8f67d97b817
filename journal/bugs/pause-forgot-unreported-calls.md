# A pause erased the cost of responses without usage

**Found.** A model tester of the clients and connectors repaired a service that omitted usage in four of five responses, and
resumed. The model charged 180,000 tokens under a budget of 100,000.

**Cause.** The pause reset the count of those responses, so that a resume could try again.

**Fix.** They become calls of unknown cost, which count at the mean for good. Without a mean they count as 0, so that resume still
works.

**Cost.** After such a pause the budget must be raised, also if the responses were slow free steps.

**Test.** `TestAnEstimatedBudgetStaysSpentByUnreportedResponses`.

# Paid calls that omitted the budget's name counted as free

Found by two model testers. A service whose free steps reported 0 tokens and whose paid steps reported `total_tokens` spent
1,080,000 tokens under a budget of 20,000. A fallback model that was faster and reported nothing spent 2,000,000 under an exact
budget of 200,000.

**Cause.** Such responses were charged the mean, which was 0 in the first case. In the second, any response four times faster than
the paid ones was taken for a free step.

**Fix.** An exact budget charges the maximum for every call without the name, and a resume no longer clears that charge. An
estimated budget takes a response with content for free only below 50 ms, and without a mean allows 8 to 256 such responses. The
two cases now spend 8,000 and 200,000. Dropping the latency rule altogether was rejected on paper: it pauses every town whose
sleeping agents write an output and no usage.

**Cost.** Free steps that do not report 0 use up an exact budget, and an estimated one if they have content and take 50 ms. Under
an estimated budget, a paid call that reports nothing and only moves its agent still looks like a free step.

**Tests.** `TestAReportedZeroDoesNotMakeUnreportedResponsesFree`, `TestAnEstimatedBudgetChargesAFasterModelThatReportsNoUsage`,
`TestExactBudgetCountsFasterCallsThatReportNoUsage`. The fast free steps of `TestFreeStepsPauseNoRun` now take 40 ms instead of
100 ms.

`TestEstimatedBudgetCountsPaidCallsThatOnlyMoveTheirAgent` and `TestEstimatedBudgetCountsNoSlowFreeStep` show the two costs, and
are expected to fail. So is `TestAnEstimatedBudgetChargesPaidCallsOf40MillisecondsThatReportNoUsage`.

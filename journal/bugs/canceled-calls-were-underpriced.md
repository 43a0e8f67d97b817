# Hedging passed an estimated budget and the usage rate

**Found.** A model tester of the clients and connectors made a quarter of the replies long, and so both slow and expensive, and
billed canceled calls in full. A hedged run spent 1.6 times its budget, and 1.3 times its rate.

**Cause.** Hedging cancels the slow calls. They counted at the mean of the others, which the same selection had lowered.

**Fix.** A canceled call counts at the highest cost so far, in both limits.

**Failed attempt.** That alone kept the rate, but the run still spent 1.8 times its budget, since no expensive call ever finished. So while
a canceled call has outlasted every success, speculation continues only if the budget covers all canceled calls at the ceiling.

**Rejected on paper.** Scaling the mean by the elapsed time stays too low if the service bills the whole call.

**Cost.** With very uneven costs, hedging and prediction stop earlier under a budget. The ledger has one more count.
The same run now pauses after 0.8 of its budget, although it would complete within it without hedging.

**Tests.** `TestACanceledCallCountsAtTheHighestCost` and `TestSpeculationStopsUntilACallAsSlowAsTheCanceledOnesHasReported`.

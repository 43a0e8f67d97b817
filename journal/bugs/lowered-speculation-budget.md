# Lowering the budget of hedging or prediction had no effect

**Found.** A model tester of the core lowered `hedging.budget` from 1 to 0.02, and then counted 1.18 hedges a step.

**Cause.** The credit earned under the old budget stayed.

**Fix.** A lower budget scales the credit by the same ratio.

**Test.** `TestLoweringTheHedgeBudgetTakesEffectAtOnce` and `TestLoweringThePredictionBudgetTakesEffectAtOnce`.

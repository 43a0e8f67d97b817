# One prediction scan stopped every run for seconds

**Found by** a model tester of the scheduler's core.

**Symptom.** With thousands of agents that block but do not see each other, an unrelated run stalled for 3 to 4 s at each step.

**Cause.** A scan visited every laggard of every blocked agent, within one decision.

**Fix.** A scan ends after 262,144 visits, and the next one continues at that agent.

**Cost.** In such crowds, some predictions start later or not at all.

**Test.** `TestAPredictionScanDoesNotVisitEveryLaggardOfEveryWaiter`, which counts visits instead of measuring time.

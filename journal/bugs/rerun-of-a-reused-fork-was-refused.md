# `verify --rerun` refused a fork that had reused every step

**Found by** a model tester of the clients.

**How it showed.** With a token budget, the command said that no response had reported tokens, even if `max_usage_per_call` was set.

**Cause.** Reused records have no usage, so the fork had no cost from which to estimate a rerun. The check ignored the declared maximum.

**Fix.** A maximum is enough to reserve the calls. Without one the cost is unknown, so the refusal stays, and now names that setting.

**Failed attempt.** Pricing the rerun from the selected records changed nothing, since those lack the usage too.

**Test.** `TestRerunOfAFullyReusedForkKeepsAUsageBudget`.

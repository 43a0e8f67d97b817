# A low limit on one run's key held another limited run at the same rate

**Found by** a model tester of calls. With limits of 10 and 100 calls/s at one URL, both runs mostly made 10.

**Cause.** When the faster run reached its own limit, both had failures. That [refuted the isolation](failing-run-slowed-others.md) of
the slower one.

**Fix.** An isolation cannot raise the total rate under a common limit. So one that has raised it by a quarter is not refuted for 10
minutes. In virtual time, the faster run then makes 99 or 100 calls/s in most minutes, instead of 9 to 75. Shares of a common limit were unchanged.

**Cost.** The comparison needs a period without isolation, so the faster run is slow for about three minutes at first (190 s on real processes), and again after each 10
minutes. If a common limit rises just as an isolation begins, the shares can be unequal for 10 minutes.

**Test.** `TestRunsReachTheSeparateLimitsOfTheirKeys`.

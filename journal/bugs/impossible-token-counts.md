# Impossible token counts nearly stopped a run

**Found by.** a model tester of the connectors: random counts of 0 or 10^18 cut a run from 130 to 6 calls/s.

**Cause.** The limit for servers with a prefix cache averages the logarithm of the latency for each output token, which such
counts dominate.

**Fix.** A count above 2^20 is treated as unreported there. There is no cost.

**Test.** `TestImpossibleTokenCountsKeepTheRate`.

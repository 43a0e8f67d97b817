# One dead model URL stopped a crowd although another was healthy

**Found by** a model tester of the connectors. One of two URLs dropped SYNs, or answered 504 after 6 s, and a crowd of 20 saved no further
step.

**Cause.** A probe of an avoided URL took the first queued step, and retries come first. The next probe was due 4 s after the start of the
last, so the step that all others waited for became every probe.

**Fix.** A retry goes to another URL and worker than its last attempt if one is free. It becomes a probe only if its last attempt was at a
healthy URL. A failed probe delays the next by nine times its duration. A URL counts as slow only beside a faster one that works; before, a
slow URL beside a dead one made both count as healthy.

**Cost.** A URL that returns is used later: up to 45 s after dropped SYNs, and up to 10 minutes if a probe has run into a long
`model.timeout`. It is used at once if the others fail.

**Test.** `TestARunKeepsItsRateWithOneBrokenURLAndUsesItAgainLater`.

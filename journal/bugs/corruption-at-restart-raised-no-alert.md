# A second corruption that a restart found raised no alert

**Found.** A model tester of the outputs saw the counter at 1 after each such restart.

**Cause.** The counter went from 1 to 1 between two scrapes, which is no increase.

**Fix.** A positive counter also alerts during a process's first hour.

**Test.** "corruption that a restart finds warns" in `deploy/prometheus/alerts_test.yaml`.

# A resubmission silently removed two limits

**Found.** A model tester of the connectors raised a budget without repeating `--set` for `max_usage_per_call` and
`calls_per_endpoint`.

**Cause.** Neither was in the list of limits that must be removed by name.

**Fix.** Both are. A rerun of a running run with either now asks for a pause, as with the other limits.

**Test.** `TestResubmissionKeepsLimitsThatItDoesNotName`.

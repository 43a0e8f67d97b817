# plan cached too many tokens, charged some twice and multiplied the initial size

**Found.** A model tester of the outputs compared planned totals with those of the run.

**Cause.** Each usage name was extrapolated alone. `input_tokens` and `output_tokens` were not known as parts of `total_tokens`. The
initial records, which hold every value whole, were scaled like later ones.

**Fix.** A part grows no faster than its whole, both names are parts, and the initial records count once.

**Test.** `TestPlanCachesNoMoreTokensThanThePromptsHave`, `TestPlanChargesOutputTokensOnce` and `TestPlanCountsTheInitialRecordsOnce`.

# steps: 5.000 was read as 5

**Found.** Model testers of the workflow and the outputs noted it as a lead.

**Cause.** YAML converts a float without a fraction to an integer.

**Fix.** Integer settings refuse that spelling, as coordinates in a CSV file already did.

**Test.** `TestAnIntegerWithAPossibleThousandsSeparatorIsRefused`.

# --set replaced a list with a mapping, and kept a key set to null

**Found.** Model testers of the outputs and the workflow lost all shops to `--set params.shops.1.price=9`, and got `"tax":null` in
every request from `--set params.tax=null`.

**Cause.** The mappings that spell a dotted path were merged like a typed value, which replaces anything but a mapping. A null counts
as absent in the schema, but `params` and `extra_body` are copied as JSON.

**Fix.** A path through a list or scalar is refused, and a null below those keys deletes its pair.

**Test.** `TestOverrideRefusesAPathThroughAListOrScalar` and `TestOverrideWithNullRemovesAParam`.

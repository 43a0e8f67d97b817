# A keyed edit that repeated its id was refused

**Found by** a model tester of input files.

**Symptom.** `{"a0":{"id":"a0","x":5}}` failed with `duplicate key "id"`, although an agents file may have that form.

**Cause.** The scanner passes the key as a member named `id`, which the parser of edits did not tell from a real one.

**Fix.** An edit may repeat its key as `id`. Another id is an error that names both.

**Cost.** None.

**Tests.** `TestLoad_KeyedEditMayRepeatItsID`.

# --set with an index in brackets added a key

**Found.** A model tester of the clients and connectors passed `params.shops[1].price=9`, which left the list unchanged.

**Cause.** Any text is a valid key of `params`.

**Fix.** A new key is refused if its text before `[` names a list.

**Test.** `TestAnOverrideWithAnIndexInBracketsIsRefused`.

# A key after # or ; in a model URL was stored and served

**Found.** Model testers of the connectors found such keys in the spec of a run.

**Cause.** Queries were split only at `&`, and a URL whose only secret was its fragment counted as having none.

**Fix.** A parameter with a credential after `;` is a credential as a whole, and so is a fragment that is long or names one.
That missed a short `#code=KEY`, so a fragment is now also read as a query.

**Tests.** `TestKeyInAModelURLIsNotStored` and `TestShortKeyInTheFragmentOfAModelURLIsNotStored`.

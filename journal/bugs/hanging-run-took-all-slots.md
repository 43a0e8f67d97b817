# A run whose model began to hang took all slots

**Found by.** a model tester of calls. A healthy crowd of 10 beside it made no call in 45 s.

**Cause.** A crowd frees its slots at the end of each step. The other run borrowed them before its hang could be noticed, and held
them for `model.timeout`.

**Fix.** A run is hanging if a quarter of its calls are older than 8 s, twice its longest recent latency and six typical ones. For
one timeout it then borrows no slot that another run can use. Hung calls above its fair share are canceled, newest first, as far
as another run has calls to start and no slot is free. A run without a response borrows nothing either, even at a URL that serves
others, and its timeouts there do not count against the URL.

**Rejected without being built.** Never lending slots. It would slow healthy runs permanently, and would not help a run that joins
after the hang.

**Cost.** If a model suddenly becomes that much slower beside a waiting run, the calls on borrowed slots are repeated, with their
keys.

**Remaining.** A model that has never answered looks like a slow one. Its first 32 calls keep their slots until the timeout.

**Tests.** The last three of `dispatch/neighbors_test.go`.
`TestARunGetsSlotsFromOneThatWasNeverAnswered` is expected to fail, and so is `TestCallsOfAModelThatSlowsDownAreNotCanceledForAnotherRun`, which shows the cost.

# One run's first `follows` or long paths restart the coordinator

**Found by.** a model that listed the limits in the documents and the journal.

**Symptom.** Every run of the cluster waits while the coordinator loads all of them again. No call is repeated.

**Cause.** The coordinator discards old states until a run's first `follows`, and holds only prefixes of idle paths above 2 GiB.
It can read them again only in a load, and cannot load one run by itself.

**Still open.** A fix must keep one run's calls in flight across a load of that run. None was tried.

**Tests.** `TestFirstFollowsOfALaggardRestartsNoCoordinator` and `TestPathsAboveTheirBudgetDoNotEndTheCore` are expected to fail.

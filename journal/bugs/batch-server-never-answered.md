# A service that answers only full batches never got one

**Found by.** a model tester of calls: no step was saved in 20 timeouts.

**Cause.** A new endpoint gets 32 calls, and one that answers none gets 2.

**Fix.** After seven timeouts without a response, and then after four times as long, one round has up to 1,024 calls
(`admission/batchsearch.go`). The number that is answered together becomes the least window.

**Cost.** An endpoint that hangs for that long gets those calls too.

**Remaining.** The calls of the first seven rounds time out and count as billed. An earlier release searched within the first
timeout, but until then such a service cannot be told from a hung or slowly starting one, which got a call from every slot. So
`TestPythonServiceHoldsAThousandConcurrentCalls` still sets `calls_per_endpoint`. So do two unit tests of other subjects, whose
fixtures are queues that the window rightly shortens.

**Tests.** `admission/batchsearch_test.go`, `TestARunAdvancesOnAServerThatAnswersOnlyLargeBatches`.
`TestAServerThatAnswersOnlyLargeBatchesCausesNoTimeout` is expected to fail.

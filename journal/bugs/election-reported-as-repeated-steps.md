# A read during an election got a 503 that claimed repeated steps

**Found by** a model tester who checked recorded client histories, once in a run of 100 s with five servers.

**Symptom.** `/undelivered` answered that the run had saved steps again, although no step was lost or repeated.

**Cause.** The first step that a shard saves after an election gets a new [history id](history-id-lagged-behind-reopening.md). If shard 0 lists
the election between the start and the end of a read, the two ids differ. The refusal used the message of a real rollback.

**Fix.** That refusal has its own message, which names an election as a cause. `/undelivered` also repeats the whole request once, unless it has
begun its response. A scan is still refused, and its clients retry.

Six readers polled `/undelivered` for the next step of a run with 6 shards, while servers were killed or stopped 20 times. Beside about 8,500
successful reads, they got that 503 six times before the fix, and no 503 after it.

**Cost.** A second read in place of the refusal.

**Test.** `TestUndeliveredMessagesAreServedAcrossAnElection`.

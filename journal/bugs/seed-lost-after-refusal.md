# One 4xx made an OpenAI run differ from lockstep

**Found.** A model tester of the connectors let a gateway answer 404 for 0.1 s in front of a server that is deterministic for a seed.
Most later states differed from lockstep.

**Cause.** Every retry after an invalid response omitted `seed`, so that a rejected reply would not recur. A 401 or 404 counts as
invalid too, although nothing was generated.

**Fix.** Only an error about the reply changes the seed, in every revision. From revision 2 the nth retry after rejected replies adds n
to the seed instead of omitting it. The number travels in the error message, which the retry already receives. Deriving the seed from
the text of the error was rejected: the same error twice would repeat one request forever.

**Test.** `TestCompletion_RejectedRepliesGetDistinctSeedsThatARefusalOnlyRepeats`. `TestCompletion_RequestAndRecord` had asserted the
missing seed after "HTTP 400", and now asserts the original one.

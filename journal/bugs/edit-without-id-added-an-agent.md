# An edit of counters without an id added an agent

**Found.** A model tester of the clients wrote `{"counters":{"x":1,"y":2}}`, and the fork gained an agent named `counters`.

**Cause.** The line looked like an object of edits that is keyed by id.

**Fix.** Like `public` and `private`, the key `counters` is no evidence of that form.

**Test.** `TestLoad_RefusesAnEditOfCountersWithoutAnID`.

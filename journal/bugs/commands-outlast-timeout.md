# Commands waited far beyond `--timeout` while a shard was down

**Found by** a model tester who saw `delete` do so. Eighteen commands were then run with `--timeout 3s` on six servers, of which three were killed.

**Symptom.** `restore` had not ended after 75 s, and `submit` took 30 s. `delete` took 8 s, since it fails at its first request, for the status.
If the shard fails after that request, it waits as `submit` does.

**Cause.** A command tries each server once before it gives up, and each silent server made the next attempt 5 s longer, even after the deadline.
`restore` and `rewind` also got interim responses while nothing could advance, and each of those restarts the timeout.

**Fix.** An attempt lasts at most 5 s or `--timeout`, whichever is longer. A small restore and a rewind get no interim response while a shard has no
leader, as a small submission already did. `restore` and `submit` now end after 15 s, which is 5 s for each live server.

**A failed attempt.** Attempts first ended at the deadline. A model tester of the fix then saw a response that took 7 s fail under `--timeout 10s`,
because the first attempt had used 5 s of it.

**Kept.** A command still tries every server once, because one that is cut off says nothing about the others. A large upload still waits, since it
would lose its position and be sent again.

**Cost.** A request that needs over 5 s and sends nothing meanwhile fails under a `--timeout` that is shorter than it.

**Tests.** `TestAttemptsAfterTheTimeoutGetNoLonger`, `TestAnAttemptMayLastAsLongAsTheTimeout`, `TestRestoreGivesUpWhileAShardIsDown` and
`TestRewindSendsInterimResponsesOnlyWhileEveryShardHasALeader`.

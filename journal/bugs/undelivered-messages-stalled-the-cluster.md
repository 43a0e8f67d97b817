# A read of undelivered messages made a cluster unavailable

**Found.** Three end-to-end tests on one shared cluster failed together under the race detector. On three contended cores they failed again, with
`no replica of shard 0 could answer` for a minute, and a server's profile showed only `ReadMessages`.

**Cause.** A fork reads its origin's messages for 1,024 recipients in one request. The store verified each mailbox with two new iterators, and under the
race detector Pebble records a stack for each table that an iterator opens. The request exceeded its 2.5 s, could not be canceled, and was repeated on all three replicas.
Meanwhile the fork's upload was silent, so the server dropped it after 10 s, and the next attempt began the same reads. A large town would do the same without the detector.

**Wrong guesses.** The memory budget of scans, and a crash of a server. A first fix let the race detector's build repeat a read after status 503. That hid the cause, and was removed.

**Fix.** One iterator verifies all mailboxes of a request, and a request has 256 recipients. The client sends a frame each second while it reads.

**Tests.** `TestUploadContinuesWhileTheScanOfMessagesIsSilent`, and `TestTheLargestRecordIsExportedForkedAndRestored` under the race detector.

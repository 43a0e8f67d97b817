# One bad sector discarded all later entries of a Raft log

**Found by** a model tester of disk faults.

**How it showed.** Two servers had saved steps while the third was down, and each had one unreadable page in its log. If that was the first
page on both, 400 of 410 exported records changed. If the pages differed, the shard could stop for good.

**Cause.** The log's terms and members were only in a segment's first frame and in frames that changed them. Without the latest such
frame, the salvage fell back to an earlier one, or to an empty log.

**Fix.** Every frame has the checksum of that history. The salvage uses it to recognize the
[copy in the store's directory](store-discarded-for-a-shorter-log.md), and keeps all intact entries.

The tester's script could also destroy an entry on every disk that had it. The shard then waits, and its status says so. The script was
rerun with the third server stopped two steps later, so that it has the entries of the first page.

**Limit.** A log that has lost both that frame and the copy still ends before the frame, and retires its Raft id.

**Cost.** 9 bytes in each frame.

**Test.** `TestOpen_TakesALostHistoryFromTheStateMachine`.

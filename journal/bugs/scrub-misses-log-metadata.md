# A scrub missed the loss of the files that describe a log

**Found by** a model tester of the fix for [truncated logs](truncated-log-voted.md).

**How it showed.** With `log/END`, its identity directory or `HISTORY` missing or damaged, `cluster scrub` found no corruption. After its
next restart, that replica could not vote until the others had readmitted it.

**Cause.** Those files were read only at a start.

**Fix.** Each verification of a log compares them with memory, writes them again and reports the corruption.

A start also overwrote `HISTORY` when its store did not open. If the log had lost entries too, that destroyed the only description of
them, so no later start could continue from the store. The copy of a halted store now stays as it is until the store is replaced.

**Cost.** In each scrub, a log's writes wait for two small reads.

**Tests.** `TestVerifyFiles_RewritesTheFilesThatDescribeTheLog` and `TestAttachStateMachine_KeepsTheHistoryOfAStateMachineThatDoesNotOpen`.

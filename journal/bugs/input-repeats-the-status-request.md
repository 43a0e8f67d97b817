# `input` downloaded the run's status four times, and a test of its transfer size failed on a slow machine

**Found by** CI, in `TestSelectiveReadsTransferLittleMoreThanTheyPrint` under the race detector.

**How it showed.** The command received 10,039 bytes more than it printed, and the test allows 10,000.

**Cause.** Each of the command's three scans requested the status again, at about 850 bytes. That left a margin of about 260 bytes. The client's long poll
of the server list receives 267 bytes a second, so the test failed whenever the command took over a second.

**Fix.** The scans use the status that the command already has. The margin is now ten such seconds, and the test is unchanged.

**Test.** `TestInputRequestsTheStatusOnce`.

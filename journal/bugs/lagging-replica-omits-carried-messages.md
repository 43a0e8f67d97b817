# A lagging replica served a fork without most of its carried messages

**Found by** a model tester of the HTTP API, with one follower limited to 16 Mbit/s during the submission of a fork.

**Symptom.** `/undelivered` answered 200 with a fraction of 400,000 messages. A backup through that server lost the rest, and a fork of
the fork saved states that lacked them. `verify` and `restore --check` passed.

**Cause.** A replica answered message reads without a quorum check once every agent had its initial record. Carried messages are staged
by separate commands, so that proved nothing about them.

**Fix.** A replica skips the read barrier only if it has applied an opening of the run or a later record, both of which follow the last
carried message. A count of the messages in `CreateRun` would also work, but it changes the log's format and misses existing runs. The other
reads during staging were already safe: ids are checked for gaps, and records by their clocks.

The checks can now fail:

- The catalog has a digest of the submitted states and messages. `verify`, `backup`, `restore` and `restore --check` compute it again.
- A fork of the short read has a correct digest of wrong messages. So `verify` also hashes the origin's messages, if the fork has recorded its
  origin and that has not been deleted or rewound. An older fork records its origin at its next resubmission, which makes the same comparison.
- A restore over plain HTTP at first did not compare the digest. The file has the messages before the records and the digest has them after, and
  they may not fit in memory. The coordinator now reads them back from the shards before the run becomes visible.

**Cost.** Until a run is first opened, its messages need each shard's quorum. `verify` of a fork reads the carried messages up to two more times.

**Tests.** `TestReplicaInMidStagingServesAllCarriedMessagesOrNone`, `TestChecksFindACarriedMessageThatABackupHasLost`,
`TestVerifyFindsAForkThatWasSubmittedWithoutItsOriginsMessages`, and the fault case `remote_fork_with_lagging_follower` with the planted bug
`messages_of_half_staged_fork`.

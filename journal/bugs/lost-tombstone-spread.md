# One replica's lost tombstone replaced saved steps on all three

**Found by** a model tester of the operator's tools. The [comparison before a checkpoint](checkpoint-copied-wrong-value.md) and the
[comparison of messages in a read](wrong-value-is-served.md) had introduced it.

**How it showed.** One follower kept keys that a rewind had deleted. When another follower got an empty disk, the intact leader copied those
keys into itself and sent them on. Every server then answered 29 of 44 reads with the discarded history, and a scrub found nothing.

**Cause.** Both comparisons took the replica with more keys for the correct one. A discarded key keeps its valid checksum, and a tombstone has none.

**Fix.** In a rewound run, the store's own records judge each key that only one side has. They cover each saved step of an agent exactly once,
and determine the summaries and the message index.

- A peer's key is copied only if they confirm it, and is ignored if they refute it.
- A store that refutes one of its own keys halts and is rebuilt. That covers a faulty leader, and a repair from a faulty peer. The repair of
  a wrong value now compares its range with the other peers too.
- Any other case is a mismatch, and both versions stay. So is a key of the metadata that only the store has, as after a dropped run.
- If two lists of messages differ, the read is repeated, and each replica checks its list against its records.

**Wrong guess.** With only the first three rules, no key was copied, but the intact leader still answered 4 of 44 reads wrongly: its read
preferred the faulty replica's longer list.

**Rejected.** A mismatch for every further key of a rewound run would restore no missing key there, and would let a faulty leader's copy
through after the scrub's conflict. Deleting a refuted key in place could delete the true one of two records after a second fault.

**What remains.** The faulty replica itself serves a discarded record until it is rebuilt. If another replica is a new copy, the scrub
leaves that to the operator. A repair while the intact replica is down takes the discarded keys, and counts as a copy.

**Cost.** Nothing while replicas agree. A request has one more field. A store with a discarded key stops serving once a comparison finds it.

**Tests.** `discarded_test.go` in the record store, and `TestAReadReturnsNoMessageThatARewindHasDiscarded`.
`TestScan_ReturnsNoRecordThatARewindHasDeleted` is expected to fail.

**A second path.** The same tester saw a discarded message enter an inbox after a restart, so that wrong steps were saved, in 7 of 10 runs
before the fix and 2 of 6 with 68348cc5. The fix checks a list only if another replica answers within 1 s, so
`TestAReadReturnsNoDiscardedMessageWhileTheOtherReplicasAreSilent` is expected to fail.

**A discarded sender.** A model tester of the fix left one follower both the discarded records and their messages. That store did not refute the messages,
because their senders' discarded records overlap the current ones, so the intact leader passed them on. In 5 of 7 runs, forks delivered them to the
model, against 0 of 3 with 68348cc5. The store now reads all of the sender's records in that block, and an overlap refutes the key, since an intact
store has none. `TestReadMessages_VerifiesNoMessageByADiscardedRecordOfItsSender` covers that.

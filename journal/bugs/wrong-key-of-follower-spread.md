# A correct leader copied the wrong key of one follower

**Found by** a model tester of the operator's tools. The [comparison before a checkpoint](checkpoint-copied-wrong-value.md) had introduced it.

**How it showed.** One bit of a message's key flipped on one follower, in data of an earlier release. The leader added that key before it sent a
checkpoint to a new server. After the follower was emptied, every server returned a duplicated message, and the cluster was healthy.

**Cause.** A key that any peer had counted as one that the sender had lost. Only a checksum binds a value to its key, and earlier releases wrote none.

**Fix.** A page says which of its values have no checksum. Such a further key is a mismatch, like a value that differs, and the sender stays
as it is. A receiver that [keeps its own keys](copy-discredited-correct-replica.md) adds no checksum to them.

**Rejected.** Requiring that the peer lacks no key of the same page would miss a flip that moves the key to another page.

**What remains.** The repair of a table writes checksums for all its values, including one whose key was already wrong.

**Cost.** A sender that has really lost a key of an earlier release waits for a scrub or the operator. A page has one more field.

**Test.** `TestCompareContent_TrustsNoKeyOfAPeerThatHasNoChecksum`.

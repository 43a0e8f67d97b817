# A repaired file was reported as damaged again

**Found.** A model tester of the test suite restored a helper that had been changed to repeat the repair until no damage remained. Two
repair tests then failed intermittently. A user would have seen a second "the replica is corrupt" for an intact file.

**Cause.** A background read of Pebble fails on the damaged table and sleeps. `Repair` restores or replaces the table meanwhile, and
the read then records its error.

**Fix.** The store remembers the latest repair of each path. A failed read of a replaced file records nothing, and one of a restored
file only if the file fails verification again. During an excise every error is still recorded, because even a transient one can drop
keys. Asking Pebble whether the file is live was rejected: its callbacks can hold its own mutex.

**A second cause.** With that alone, one of about 70 repair tests under load still failed: a read after the repair joined an earlier
attempt of Pebble's file cache to open the table. `Repair` now reads a restored table once, which waits for that attempt.

**Test.** `TestRepair_IgnoresTheErrorOfAnEarlierReadButNotNewDamage`. `requireRepair` again requires a single repair to suffice.

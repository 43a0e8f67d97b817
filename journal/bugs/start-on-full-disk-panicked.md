# A start on a full disk panicked

**Found by** a model tester of the storage code, once. Failing each write of a start in turn reproduced it, and found a second panic.

**How it showed.** The server ended with a nil dereference in Pebble's block cache, instead of exiting with 1 and the cause.

**Cause.** `pebble.Open` flushes, which can start a compaction, and then creates a log and writes its options. If that fails, it frees the caches
under the compaction. Separately, Pebble panics if the sync of its directory fails after it has moved a marker.

**Fix.** The store's file system reports those errors as fatal itself, and never returns them to Pebble, as it already did for blob files.
900 starts with pending compactions, and a disk that filled at a different write in each, then ended without a panic.

**Cost.** None. The server still cannot start until its disk has space.

**Test.** `TestOpen_GivesPebbleNoErrorAfterItsFirstFlush`.

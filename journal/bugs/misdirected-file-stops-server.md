# A file with the content of another stopped the server at every start

**Found by.** A model tester of the storage code.

**Symptom.** After one blob file was overwritten with another, the first read ended the server with `value length mismatch`.

**Cause.** All checksums of such a file are valid, and every Pebble error other than corruption counted as a disk failure.

**Fix.** The size of each file is compared with the manifest at the start, when Pebble opens it, in a scrub and before a checkpoint. A
mismatch is repaired like other damage. If the sizes are equal and an assertion of Pebble fails, only the store halts, and a checkpoint
replaces it.

**Cost.** One `stat` call for each file of a checkpoint.

**Tests.** `TestRepair_ReplacesAFileWithTheContentOfAnother` and `TestServerSurvivesAFileWithTheContentOfAnother`.

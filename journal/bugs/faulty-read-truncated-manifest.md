# One faulty read of the manifest destroyed an intact store

**Found by** a model tester of the storage code, as a lead. Flipping a bit in random reads of a start reproduced it in 39 of 434 seeds.

**How it showed.** The store opened at an earlier state, or not at all, and stayed so after a restart on a healthy disk. Only a peer could
replace it.

**Cause.** The store verified the manifest against its copy, but Pebble then read the file again. It took a record with a flipped bit for the
end, and deleted the files of all later records.

**Fix.** Pebble gets the verified bytes from memory, for checkpoints too. What the copy does not cover is read twice, and a record that is valid
in either read counts. In 900 seeds with up to 14 consecutive faulty reads, nothing was lost. Nor was anything lost after one faulty read
of `FORMAT`, `NODE`, the log or its `END` file, in 3 seeds each.

**What remains.** A manifest that has no copy yet, such as that of a checkpoint, is cut short if both reads are wrong in the same record.

**Cost.** None, since the manifest was already in memory.

**Test.** `TestOpen_LosesNothingAfterAFaultyReadOfTheManifest`.

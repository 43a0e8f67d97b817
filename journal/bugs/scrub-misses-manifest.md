# A scrub found no corruption in a store that could not be opened again

**Found by.** Two model testers, one with missing files and one with unreadable sectors.

**Symptom.** With the manifest, its copy or its marker missing or unreadable, `cluster scrub` exited with 0. After the next restart the
store did not open.

**Cause.** A manifest was verified only if its copy was listed, and only for the length of that copy. Markers were never checked.

**Fix.** An open store keeps the content of its manifests and the names of its markers in memory. A scrub compares the files with that,
reports a difference and restores them. The manifest is appended to by name, so a restored file stays current.

**Cost.** The memory of two manifests for each store. They now rotate from 4 MiB on, instead of 128 MiB.

**Tests.** `TestVerifyFiles_RestoresMissingManifestsAndMarkers` and `TestScrubFindsOrRepairsAMissingManifest`.

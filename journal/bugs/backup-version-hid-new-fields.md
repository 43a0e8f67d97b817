# The previous release accepted backups whose new fields it ignored

**Found by** a review of the format changes.

**How it showed.** A backup holds its run's catalog entry, which had gained a fork's origin and the reported costs of budgets. The file
still had version 2, so the previous release restored it, and then enforced neither.

**Cause.** The fields are optional, and nothing ties the catalog's messages to the file's version.

**Fix.** Backups have version 3, which earlier releases refuse by name. Versions 1 and 2 are read as before.

**Cost.** A new backup cannot be restored by an earlier release.

**Tests.** `TestAReleasedBackupRestoresIntoANewDataDirectory` and `TestARestoredRunKeepsItsPrompts` restore and verify released files of
versions 1 and 2. `TestWriterUsesAVersionThatEarlierReleasesRefuse` checks the new one.

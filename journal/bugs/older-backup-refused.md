# A stricter rule for credentials refused older backups

**Found.** A model tester of the fixes restored a backup of the previous release whose URL had `;session=town`.

**Cause.** A restore validates the spec like a submission, and that URL had just begun to count as a credential.

**Fix.** The reader redacts the URLs first, as the store does.

**Test.** `TestABackupWithACredentialThatItsReleaseMissedIsRead`.

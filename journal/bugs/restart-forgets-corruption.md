# A restart forgot that a store was invalid or damaged

**Found by.** A model that audited the tests.

**Symptom.** A store halted because a repair might have dropped keys. After a restart it served again, and missing index keys read as a
shorter inbox. A replica with a damaged file also counted as intact after a restart.

**Cause.** Both findings were only in memory, and the first was made after the excise was durable.

**Fix.** Wrong content is recorded in the file `INVALID`. During an excise the failing read itself writes it, so it precedes the change
of the manifest. A damaged file gets a marker `NAME.damaged`, and is verified again at the next start.

**Rejected.** A marker before every excise would invalidate intact stores after a power loss during their repairs. A failure to open
and a mismatch with the log are not recorded: each start finds them again, and they can be transient.

**Cost.** A store with wrong content and no intact peer stays halted until an operator deletes the marker. Its error names the file.

**Tests.** The three `TestOpen_Remembers` tests of the record store.

# An echoed key that followed ';' in a URL was saved

**Found.** A model tester of the clients and connectors echoed the query `v=1;key=KEY` in a response.

**Cause.** Redaction split the query only at `&`, so the key's name was `v`.

**Fix.** Each part between semicolons is a parameter too.

**Test.** `TestRedaction_RemovesEveryFormOfKeyFromRecordsAndErrors`.

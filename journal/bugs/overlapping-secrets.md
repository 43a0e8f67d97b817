# A key that contained another configured value was not redacted

**Found.** A model tester of the clients and connectors gave a worker a key with `prod` in it and a header with that value. The
status and the log showed the rest of an echoed key.

**Cause.** Secrets were replaced one after another, so the short one broke the match of the long one.

**Fix.** One function finds all matches in the original text, and replaces their union.

**Test.** `TestRedaction_RemovesAKeyThatContainsAnotherSecret`.

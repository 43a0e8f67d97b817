# A space after each delimiter became a part of every text

**Found.** Rewriting a sample agents file as people type it gave the job `" baker"`, which a template does not take for `"baker"`.

**Cause.** Names, ids and numbers were trimmed, so the file was accepted, but text is kept as it is.

**Fix.** A text that begins with a space is refused if the name of its column does too. Trimming it would silently change the
agents of an existing scenario.

**Test.** `TestASpaceAfterEachDelimiterDoesNotBecomeText`.

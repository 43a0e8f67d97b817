# A plan had more cached tokens than prompt tokens

**Found.** A model tester of the clients and connectors used a server that caches prompts from 1,024 tokens, which they reached
late in the pilot.

**Cause.** An earlier fix limited only the part's slope, and not the level that the slope had produced.

**Fix.** Both totals of a part are limited to those of its whole.

**Test.** `TestAPartThatBeginsLateInThePilotStaysWithinItsWhole`.

# The template check skipped everything after an index beyond its sample

**Found.** A model tester of the outputs put `index .Neighbors 1` before a key that one agent lacks. The scenario was accepted, and the
run paused after paid calls.

**Cause.** The sample has one neighbor, and an index out of range counted as success.

**Fix.** The neighbors, messages and memories of the sample double until the index fits, up to 64 neighbors or `max_memories`. An index
that still does not fit ends the check as before, since it may refer to text that only a real step has.

**Test.** `TestValidateAgent_ChecksWhatFollowsAnIndexBeyondTheSample`.

# Every silent OpenAI agent with a neighbor got an extra call

**Found.** A model tester of the outputs counted 80 calls instead of 40 for agents that only wait.

**Cause.** The first step added `"says":""` to `public`. The changed bytes woke the neighbors.

**Fix.** In revision 2 a response omits `public` unless `says` changes. Templates see an empty `says` for an agent that has never
spoken.

**Test.** `TestSilentAgentAtItsDestinationShowsNoneAndKeepsItsPublicValue`.

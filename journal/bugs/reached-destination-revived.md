# An OpenAI agent walked back to a destination that it had reached

**Found.** A model tester of the outputs let an agent arrive in an idle step, and moved it in a fork's edits.

**Cause.** An idle step cannot change `private`, so the arrival was inferred from the position, which the edit replaced. Prompts also
showed the old value under `.Agent.Private`.

**Fix.** In revision 2 a fork clears a reached destination before an edit moves the agent, and prompts use the cleared value.

**Test.** `TestAgentForgetsADestinationThatItReachedInAnIdleStep`.

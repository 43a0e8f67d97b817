# The dashboard listed one agent's output under another

**Found by.** a model tester of the clients, in Chromium.

**Symptom.** After a click on an output and Back, that row stayed, struck through, in the previous agent's list.

**Cause.** An update keeps a row that has the focus. [The earlier fix](dashboard-showed-another-agents-values.md) handled only
selected text.

**Fix.** A change of agent removes every such row from its panel.

**Cost.** None.

**Test.** `TestAFocusedOutputIsNotListedUnderAnotherAgent`.

# The dashboard showed one agent's values under another's name

**Found by** model testers of the dashboard, in Chromium.

**Symptom.** With text selected under State, going Back or clicking another agent changed the name but not the values.

**Cause.** The values were not updated while they had a selection, so that they could be copied from an advancing run.

**Fix.** A change of agent clears a selection in its panel.

**Cost.** None.

**Tests.** `TestThePageRendersTrueValues/SelectedTextDoesNotKeepTheStateOfAnotherAgent`.

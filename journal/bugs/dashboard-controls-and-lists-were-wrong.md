# The dashboard's controls, lists and figures disagreed with the run

**Found by** model testers of the dashboard, in Chromium.

**Symptom.** A search for `BOB` opened Jim-bob, and 58% read 57%. Back left playback running and the step field unchanged. Ids that differ in whitespace looked
equal. Neighbors, idle periods and rejected responses were truncated, the last two without a mark. A paused run showed the slots of other runs.

**Cause.** Each was separate: matches had no ranking, a floating-point product was rounded down, and nothing handled `popstate` in the timeline or marked a truncation.

**Fix.** Whole ids rank first, Back stops playback, and ambiguous whitespace is escaped. Neighbors have further pages, and other truncations are marked.

**Cost.** None.

**Tests.** `TestControlsAgreeWithTheView` and `TestThePageRendersTrueValues`.

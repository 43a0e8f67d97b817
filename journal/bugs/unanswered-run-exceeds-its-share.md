# A run whose model had never answered took a neighbor's slots

**Found by** an intermittent failure of `TestConcurrentRunsShareSlotsFairly` on a loaded machine: the hanging run held 8 of 8 slots.

**Cause.** A run that starts before any model has answered was exempt from the limit on slots, so that it gets an equal share. But it also
took every slot that its neighbor freed while waiting for the save of its next reservation, and kept them until `model.timeout`.

**Fix.** Until its first response, such a run gets its equal share, or the slots that working runs cannot use.

**Test.** `TestARunWithoutAResponseTakesNoMoreThanItsShare`.

# A worker that had once failed was never tried again

**Found by.** a model tester of workers. One of two workers got 500 for 3 s, and the other then got 429, 503 or 403 for good. The
run stopped or paused without another call to the first.

**Cause.** A path that has failed gets a call only when no healthy one is free, and only a success makes it healthy. Rejections
never counted against a path, and the test before a pause ignored paths that had failed.

**Fix.** Three rejections in a row, outside one burst, take a path's priority too, as does a step that fails twice on it. After
ten, it is suspended while other workers succeed, and the status names the worker. Before refusals pause a run, the step is tried
on up to three workers whose paths have failed.

**Wrong guess.** Counting such workers in the test before a pause was not enough: a late success of the refused worker restored
its priority, so the step never reached them.

**Cost.** Up to three more attempts before that pause.

**Test.** `TestAWorkerThatHasFailedBeforeReplacesOneThatIsRefused`.

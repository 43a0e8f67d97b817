# OpenAI agents walked at half speed or far off their line

**Found.** A model tester of the outputs measured 100 steps to (100, 1) and 50 to (100, 0) at `max_speed` 2, and a path 23 units from
its line at 1.

**Cause.** Each step rounded the distance up and both components toward zero, from the current position, so the errors accumulated.

**Fix.** Revision 2 follows a consistent digital ray, as `moveAlongRay` describes. Saving the start of each walk was rejected, because
it would take another key of `private` from users. Choosing the reachable point nearest to the destination follows one axis until the
diagonal at speed 1.

**Test.** `TestWalk_StaysNearItsLineAndUsesItsSpeed`.

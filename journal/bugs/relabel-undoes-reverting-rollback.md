# A changed label returned reverted robots to the model

**Found by** a model tester of the fixes to decisions. The bug came with the fix of [stale-controller-narrows-rollback](stale-controller-narrows-rollback.md), and was in no release.

**Symptom.** A cut-off controller answered a rollback by label with `reverting`, and the robot reverted. An import on the majority's side then changed the label. After healing, the order was settled without a decision, and the robot ran the model again.

**Cause.** The state machine replaced the cohorts of the order by those that the selector matched when it was saved.

**Fix.** It saves the union of both (`RollbackScope.resolveOrderedRequest`).

**Test.** `OrderControlTest.cohortOfTheOrderIsRolledBackAlthoughItHasLostItsLabel`.

**Cost.** As in the second release, a controller that lacks an import rolls back a cohort that has lost the label in that import.

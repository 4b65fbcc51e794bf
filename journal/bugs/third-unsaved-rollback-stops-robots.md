# Without a majority, the third rollback in a row stopped robots

**Found by** a model tester of the leads part.

**Symptom.** After unsaved rollbacks of v4 and v3, that of v2 left the robot without a model.

**Cause.** Robots store two fallbacks, but the issuer checked the order against the whole history.

**Fix.** `OrderBuilder` leaves out the cohorts whose next model the robots do not store. If that is all of them, or for an unconfirmed recall, no order is sent.

**Test.** `OrderControlTest.noOrderTakesTheLastModelThatRobotsStore`, `ReverterTest.thirdRollbackInARowNeedsAMajority`.

**Cost.** Such cohorts revert only with a majority. `model recall --confirm` still stops them without one.

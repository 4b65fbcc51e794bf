# The last stage never passed after robots had left

**Found by** a model tester of the gate part.

**Symptom.** It required three robots of a cohort that had two.

**Cause.** Holds used the robot counts of the plan.

**Fix.** `SavedRollout` has the inventory's counts. Holds, usual working counts and the crash rule use the smaller one.

**Test.** `GateInventoryTest.promotesAfterMostRobotsHaveLeftTheTargets`.

**Cost.** None.

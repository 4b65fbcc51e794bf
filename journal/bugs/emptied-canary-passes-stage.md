# A stage passed after an import had emptied its canary

**Found by** a model tester of the core part.

**Symptom.** An import moved the robots of the only canary 20 s into a soak of 120 s. The stage passed.

**Cause.** The required working time follows the cohort's present robots, so it fell to 1 s. An empty cohort did not count as having left the rollout.

**Fix.** A canary without robots has left. If all have, the stage holds and draws again, among the cohorts that have robots.
Like an advance, that waits for 3 s of fresh counts.

The first form of the fix saved an empty draw every 250 ms if only one control had robots. `ReleaseDataTest` showed it.
Drawing that cohort would leave the stage without a control, so the gate holds it and pages.

**Tests.** `GateInventoryTest.drawsAgainWhenAnImportEmptiesTheOnlyCanary` and `holdsAndPagesWhenAnImportLeavesRobotsInOneControlOnly`.

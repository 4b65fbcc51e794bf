# A stage passed after an import had emptied its canary

**Found by** a model tester of the core part.

**Symptom.** An import moved the robots of the only canary 20 s into a soak of 120 s. The stage passed.

**Cause.** The required working time follows the cohort's present robots, so it fell to 1 s. An empty cohort did not count as having left the rollout.

**Fix.** A canary without robots has left. If all have, the stage holds and draws again.

**Test.** `GateInventoryTest.drawsAgainWhenAnImportEmptiesTheOnlyCanary`.

# The watch did not see cohorts that an import created

**Found by** a model tester of the gate part.

**Symptom.** After a task was renamed, 736 takeovers on the promoted model caused no probe, page or rollback.

**Cause.** The gate's plan and the rollout's members were fixed at the start.

**Fix.** The leader saves a step that adds the copies to the rollout and appends them to the plan. `WatchExtension` converts the records, so open probes and spent budgets continue.

**Test.** `GateInventoryTest.watchesTheCohortsThatARenameCreates`, `WatchExtensionTest`.

**Cost.** Needs feature level 3. The extension rebuilds the gate, which loses the detectors' scores as a restart does. New cohorts start with the baselines of their site and classes.

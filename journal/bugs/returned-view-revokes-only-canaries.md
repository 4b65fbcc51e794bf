# A rollback that only a gateway returns covers only the canaries (open)

**Found by** a model tester of the operator's part, from the code.

**Symptom.** The backup has a rollout in stage 1, and the restore loses its rollback. A gateway returns it, but no robot returns an order. If the operator declares the model as the baseline,
all targets but the canaries keep it. That baseline needs `--confirm`, because the robots report another model, and it starts the watch.

**Cause.** A view has the revocations of each cohort, and a rollback revokes the model only in the cohorts that had it. [A returned order](returned-rollback-allows-baseline.md) covers all targets.

**Not built.** A view in which no cohort has the model could revoke it in all targets. But a gateway that missed a later retry returns the same view, and would then take the whole fleet off a good model, instead of the canaries.

**Test.** `RecoveryControlTest.rollbackOfAnEarlyStageThatOnlyAViewReturnsPrevailsInAllTargets`, expected to fail.

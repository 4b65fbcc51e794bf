# A rollback that only a gateway returned covered only the canaries

**Found by** a model tester of the operator's part, from the code.

**Symptom.** A restore lost the rollback of a rollout in stage 1. A gateway returned it, but no robot returned an order. If the operator declared the model as the baseline,
with `--confirm`, all targets but the canaries kept it.

**Cause.** A view has the revocations of each cohort, and a rollback revokes the model only in the cohorts that had it. [A returned order](returned-rollback-allows-baseline.md) covers all targets.

**Fix.** Once the canaries have revoked the model, the leader refuses its baseline unless a robot of another cohort reports the model, or a promotion of it was reported.
A view that returns after the baseline, and assigns the revoked model nowhere, undoes that baseline in every cohort. A later view or a reported promotion shows a retry, and prevents that.

**Rejected.** Revoking the model in all targets before the baseline. A gateway that missed a later retry returns the same view, and would take the whole fleet off a good model.

**Test.** `ControllerRestoreTest.baselineOfAModelWhoseCanaryRollbackHasReturnedNeedsARobotThatReportsIt`, `RecoveryControlTest.rollbackOfAnEarlyStageThatOnlyAViewReturnsPrevailsInAllTargets`,
and the two tests after it for the converse.

**Cost.** No log rule. Agents before `8cbf5586` report no promotion. With only those, a gateway that missed a retry and is the first to return, after the baseline, undoes that retry in all cohorts instead of the canaries.

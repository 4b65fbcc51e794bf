# After a restore, the baseline merged the regional rollouts of one model

**Found by** a model tester of the operator's part.

**Symptom.** Two rollouts of one model were active at the backup. After the baseline, the rollback of the first did nothing, and that of the second reverted both regions.

**Cause.** Every cohort got the promotion of the model's latest rollout.

**Fix.** Each cohort gets that of the latest interrupted or lost rollout of which it is a member, and each such rollout is watched.

**Test.** `ClearedHistoriesTest.baselineGivesEachCohortThePromotionOfItsOwnRollout`, `ControllerRestoreTest.baselinePromotesEachRegionalRolloutOfItsModel`.

**Cost.** A log rule of feature level 5.

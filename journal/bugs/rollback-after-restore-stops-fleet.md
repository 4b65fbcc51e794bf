# After a restore, a rollback stopped every robot

**Found by** a model tester of the operator's part.

**Symptom.** The promotion was lost, and the recall of its only fallback had returned. The rollback succeeded, and the robots had no model.

**Cause.** A cohort counted as dependent on a rollout only if its history had that promotion.

**Fix.** A member of an interrupted rollout whose whole history is revoked counts too, so the rollback omits it and pages.

**Test.** `ClearedHistoriesTest.rollbackOmitsTheCohortsThatALostPromotionMayHaveLeftWithoutAFallback`.

**Cost.** A log rule of feature level 5.

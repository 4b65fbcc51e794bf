# After a restore, a baseline promoted a rollout whose rollback had returned

**Found by** a model tester of the controller's fixes. `d3df412f` refused that baseline.

**Symptom.** The backup had the rollout in stage 1, and its rollback was lost. A gateway and a canary returned it. `model baseline --confirm` then gave the model to every cohort but the canaries.
The rollback of a superseded downgrade was lost altogether.

**Cause.** [An earlier fix](old-order-undoes-returned-retry.md) took a missing revocation as proof of a retry. But a rollback revokes nothing in a cohort that never had the model, or keeps it as a fallback.

**Fix.** The state records the promotions of a returned view, like those that robots report. An order omits only the cohorts whose known-good model came from another rollout of its model.

**Test.** `ReportedPromotionsTest.returnedRollbackCoversTheTargetsThatNeverHadItsModel` and `returnedRollbackOfASupersededDowngradeRemovesItsFallback`.

**Cost.** A log rule of feature level 5. As at level 4, the order still revokes a retried model that had become a fallback, or whose view returned before the level rose.
The next rollback then returns to an older model. `RecoveryControlTest.returnedOrderKeepsARetriedModelThatHasBecomeAFallback` is the expected failure.

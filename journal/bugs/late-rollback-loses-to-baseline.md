# A rolled-back model stayed if it was declared as the baseline first

**Found by** a model reviewer, from the code.

**Symptom.** After a restore, an operator declared a model as the baseline. A gateway or robot then returned its rollback, and the fleet kept the model.

**Cause.** A returned revocation skipped every cohort that had the model, taking that for a later decision. A baseline only states what the operator believes to run.

**Fix.** `LateRollbacks` rolls such cohorts back, through their rollout if the state has it, and repeats that while the fallback is revoked too. Only a rollout of a later
generation prevails. A cohort without history gets the known-good model of the returned view as its fallback. One without any other usable model is omitted, as by every rollback.
If a lost retry promoted the model and nobody returns that later view, the model is rolled back and needs a retry: the same result as when the rollback returns before the baseline.

**Test.** `RecoveryControlTest` (`rollbackThat...Prevails`, `lateRollback...`) and `RestoreTest.rollbackThatALateGatewayReturnsOverridesTheBaseline`.

**Cost.** A log rule of feature level 4.

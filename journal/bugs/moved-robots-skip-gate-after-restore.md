# After a restore, an operator token put an untested model on moved robots

**Found by** a model tester of the controller's fixes.

**Symptom.** Before the baseline, the token moved the fleet to a cohort without a model, and declared a new model there.

**Cause.** The limit on such baselines counted only robots from cohorts with a model or a revocation, and the restore had cleared the models.

**Fix.** A cleared history counts too.

**Test.** `RolloutRulesTest.baselineDoesNotSwitchTheRobotsThatLeftAClearedHistory`.

**Cost.** A log rule of feature level 5.

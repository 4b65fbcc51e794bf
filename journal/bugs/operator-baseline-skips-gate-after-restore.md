# After a restore, an operator token put an untested model on the fleet

**Found by** a model tester of the operator's part.

**Symptom.** Between the restore and its baseline, the token registered a model and declared it with `--confirm`.

**Cause.** The policy limited only baselines of cohorts with a revocation, and of moved robots.

**Fix.** A baseline of a model that a cleared history lacks needs a token that may override.

**Test.** `RolloutRulesTest.baselineAfterARestoreNeedsAnOverrideUnlessTheHistoryHasItsModel`.

**Cost.** Only such a token can declare a lost promotion.

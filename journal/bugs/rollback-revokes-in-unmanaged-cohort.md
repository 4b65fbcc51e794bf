# After a restore, a rollback revoked its model in cohorts that never had one

**Found by** a model tester of the operator's part, from the code.

**Symptom.** Robots that had the model as their only, installed one would stop.

**Cause.** Any cohort without a history counted as one that the restore may have erased.

**Fix.** A cohort that has had no model since its import, before the restore, is left out.

**Test.** `ClearedHistoriesTest.rollbackBeforeTheBaselineSparesACohortThatNeverHadAModel`.

**Cost.** A log rule of feature level 5.

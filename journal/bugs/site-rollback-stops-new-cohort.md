# After a restore, one site's rollback revoked the fleet's model in every later cohort

**Found by** a model tester of the controller's fixes. It was a regression of [another fix](returned-rollback-misses-new-cohort.md), and was never released.

**Symptom.** A promotion and its rollback at one site followed the backup. After the restore and the baselines, each new cohort had the fleet's model revoked, and no known-good one.

**Cause.** A model that every cohort had either revoked or kept counted as rolled back as a whole, also for a cohort that copied another.

**Fix.** Only the returned order of a whole rollout counts, and only for a cohort that copies no other.

**Test.** `ClearedHistoriesTest.returnedRollbackOfOneCohortRevokesNothingInCohortsThatFollowTheBaseline`.

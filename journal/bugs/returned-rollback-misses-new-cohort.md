# The returned rollback of a whole rollout missed targets that were imported later

**Found by** a model tester of the operator's part.

**Symptom.** A cohort with a new task, a rollout and its rollback all followed the backup. After a rebuild, a robot returned the order, and the operator repeated the import.
A robot of that cohort, which had been offline, reconnected and kept the model.

**Cause.** The order of a whole rollout lists no cohorts, so nothing was deferred for those that the inventory lacked. A cohort of a new class copies no other.

**Fix.** A new cohort starts with the revocation of each model that all others have revoked or got from another decision, if the state has no rollback that explains it. That is the result of importing first.

**Failed attempt.** The first version included baselines. After the lost rollback of a downgrade, it stopped every new robot whose installed model was the fleet's first.

**Test.** `ClearedHistoriesTest.returnedRollbackOfALostRolloutCoversALaterCohortThatCopiesNoOther`, `returnedRollbackOfALostExtensionCoversALaterCohortThatCopiesNoOther`
and `returnedRollbackOfALostDowngradeStopsNoNewRobotThatHasTheFirstBaseline`.

**Cost.** A log rule of feature level 6. Until that rollout is retried, a new robot that has only its model installed stops until its cohort has another.

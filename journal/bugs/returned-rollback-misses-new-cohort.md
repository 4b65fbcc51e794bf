# The returned rollback of a whole rollout missed targets that were imported later

**Found by** a model tester of the operator's part.

**Symptom.** A cohort with a new task, a rollout and its rollback all followed the backup. After a rebuild, a robot returned the order, and the operator repeated the import.
A robot of that cohort, which had been offline, reconnected and kept the model.

**Cause.** The order of a whole rollout lists no cohorts, so nothing was deferred for those that the inventory lacked. A cohort of a new class copies no other.

**Fix.** The state keeps the model of such an order until another rollout of it starts. A new cohort that copies no other starts with its revocation, as if the import had come first.

**Failed attempts.** Two versions inferred the rollback from the other cohorts' revocations. After the lost rollback of a downgrade, the first stopped every new robot whose installed model was the fleet's first.
The second caused [a regression](site-rollback-stops-new-cohort.md).

**Test.** `ClearedHistoriesTest.returnedRollbackOfALostRolloutCoversALaterCohortThatCopiesNoOther`, `returnedRollbackOfALostExtensionCoversALaterCohortThatCopiesNoOther`,
`returnedRollbackOfALostDowngradeStopsNoNewRobotThatHasTheFirstBaseline` and `retryEndsTheRevocationOfLaterCohorts`.

**Cost.** A log rule and a state field of feature level 6, which must be committed when the order returns. Until that rollout is retried, a robot of a new class that has only its model installed stops until its cohort has another.

# No alert covered robots whose installed model was recalled

**Found by** a model tester of the clients part, from the code.

**Symptom.** One site got a model from a rollout, and another had it installed without any decision. After the recall, no gauge counted the second site's offline robots.

**Cause.** `koru_recall_unreverted_robots` left every model that has a rollout to that rollout's gauge, which covers only its own cohorts.

**Fix.** It counts the model unless the gauge of one of its rollouts has pending reverts, and subtracts the canaries whose lease has expired. The first fix waited until
every rollback was confirmed. A canary that had never connected, or a rollout that had reached no cohort, then kept the model out of the gauge for good.

**Test.** `UnrevertedGaugeTest.countsRobotsThatKeepARecalledModelAfterAllOfItsRolloutsAreConfirmed`, `countsRobotsThatKeepARecalledModelWhileACanaryWithoutALeaseIsAbsent`
and `countsRobotsThatKeepAModelWhichWasRecalledBeforeAnyCohortReceivedIt`.

**Limit.** A progress names 1,000 robots. Further absent canaries are assumed to have reported the model.

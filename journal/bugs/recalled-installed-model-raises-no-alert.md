# No alert covered robots whose installed model was recalled

**Found by** a model tester of the clients part, from the code.

**Symptom.** One site got a model from a rollout, and another had it installed without any decision. After the recall, no gauge counted the second site's offline robots.

**Cause.** `koru_recall_unreverted_robots` left every model that has a rollout to that rollout's gauge, which covers only its own cohorts.

**Fix.** It counts the model again once every rollback of its rollouts is confirmed.

**Test.** `UnrevertedGaugeTest.countsRobotsThatKeepARecalledModelAfterAllOfItsRolloutsAreConfirmed`.

**Remains.** A canary that never confirms, such as one that has never connected, keeps the model out of the gauge. `koru robot summary` shows the robots. `countsRobotsThatKeepARecalledModelWhileACanaryHasNeverConnected` is expected to fail.

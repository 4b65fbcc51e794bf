# No alert fired for a recalled model that the backup lacks

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** After a restore, a gateway returned the recall, but `koru_recall_unreverted_robots` omitted the offline robots that still had the model.

**Cause.** The gauge went through the registered models only.

**Fix.** The robot counts have the digest of such a model, and the gauge adds those robots.

**Test.** `UnrevertedGaugeTest.countsRobotsOnARecalledModelWhoseRegistrationARestoreHasLost` and `RestoreTest.robotCountsHaveTheDigestOfARecalledModelThatTheBackupLacks`.

**Cost.** The gauge includes canaries of that model whose lease has expired, because their rollout is lost too.

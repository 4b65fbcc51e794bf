# After a restore, a robot that the backup lacked kept a recalled model

**Found by** a model tester of the operator's part.

**Symptom.** It had been imported after the backup. The status had no warning, `rollback --wait` confirmed the revert, and the robot kept running the model.

**Cause.** A gateway rejected an unknown robot without any revocation, and only counted that in a metric.

**Fix.** The gateway first sends the revocations of the cohort that the robot's Hello names. Its heartbeat reports such robots, so the status names one, and a rollback stays unconfirmed while one has its model.
An agent of an earlier release and a cohort that the cluster lacks get no revocation before the import. An offline robot stays unknown.

**Test.** `RestoreTest.robotThatTheBackupLacksIsReportedAndObeysARollback` and `robotThatTheBackupLacksObeysTheRecallOfABaseline`.

**Cost.** One heartbeat field, which earlier releases ignore.

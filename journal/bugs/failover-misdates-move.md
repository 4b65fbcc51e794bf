# After a failover, a slow controller clock dated a move too early

**Found by** a model reviewer, from the code.

**Symptom.** A partition's leader failed as an import moved a robot, and the controller's wall clock was behind. Hourly sums put earlier reports under the new task.
After an outage, the move could also precede the robot's previous one.

**Cause.** Only a leader noted when its view was current, so a new one had no lower bound for the [import's time](move-during-outage-misdates-hourly-sums.md).

**Fix.** Followers note that too. No move is dated before the partition's previous one.

**Limit.** If all replicas restart around the import, no other clock has seen it. The date then has the controller's error, back to that previous move.
`ReportExportTest.ignoresAnImportTimeThatPrecedesARestartOfAllReplicas` is the expected failure.

**Test.** `ReportExportTest.newLeaderIgnoresAnImportTimeAtWhichItsViewWasCurrent` and `moveDuringAnOutageNeverPrecedesThePreviousMove`.

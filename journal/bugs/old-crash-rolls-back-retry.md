# A saved crash signal rolled back a later retry

**Found by** a model tester of the fixes. A canary crashed without a link and was switched off. After a rollback and a retry it
started again, and the retry was rolled back for that crash.

**Cause.** A signal did not name its attempt, and the partition dates one that is under 60 s old to its arrival. A signal of the
current boot always has the age 0, so that the crash rule sees it after an outage of any length.

**First fix.** The state file dates the signals, and a repeated one carries its age. That cured only crashes that were over 60 s old.

**Fix.** A signal of a failure names the rollout through which the robot had the model. The gateway acknowledges and omits it if that
rollout has ended in the robot's cohort and another rollout of the model is monitored. A gateway that is behind the robot's stamp omits nothing.

**Test.** `GatewayReportTest.acknowledgesButOmitsTheCrashOfAnEndedAttempt`, `StatusCauseTest`, `SpoolClockTest`.

**Cost.** One optional field in the summary and two in the agent's state. Agents of earlier releases name no rollout, so their late signals still count.

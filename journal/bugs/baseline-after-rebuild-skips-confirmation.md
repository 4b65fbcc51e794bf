# After a rebuild, a baseline downgraded robots without `--confirm`

**Found by** a model tester of the operator's part.

**Symptom.** The robots had not reconnected yet. The dry run said that none would switch.

**Cause.** The check counted only robots with a status, and the rebuilt partitions had none.

**Fix.** In a cohort with a cleared history, enrolled robots without a status count as switching. A robot that enrolled after the backup is unknown until it connects.

**Test.** `ControllerRestoreTest.baselineNeedsAConfirmationUntilTheEnrolledRobotsHaveReported`.

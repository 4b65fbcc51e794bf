# A repeated restore lost the enrollments that the first one had kept

**Found by** a model tester of the recovery fixes.

**Symptom.** A key that `enrollment reset` had withdrawn after the backup could renew its certificate after two restores, but not after one.

**Cause.** Keys were copied only from a log of the backup's generation, and the first restore starts a new one.

**Fix.** They are copied from any later log that has the backup's last audit record, and so continues its history.

**Test.** `ControllerRestoreTest.repeatedRestoreKeepsAnEnrollmentReset` and `restoreOfALaterBackupIgnoresTheKeysOfAnEarlierOne`.

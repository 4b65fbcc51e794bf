# A restore blocked the renewals of robots that had enrolled since the backup

**Found by** a model tester of the operations part.

**Symptom.** A robot with a new key got 403 at each renewal, and an enroller token could take over a robot that had first enrolled
after the backup.

**Cause.** The key fingerprints reverted with the state.

**Fix.** A restore keeps the keys of the node's own log. Without that log, a renewal saves the key of a certificate that was
issued between the backup's last audit record and the restore, unless the robot was enrolled or reset since. Gateways do not know
the keys, so in that case the takeover stays possible until the robot renews.

**Test.** `ControllerRestoreTest.robotRenewsTheKeyThatItEnrolledAfterTheBackup`, with and without the log.

**Cost.** A field and a log rule of feature level 3.

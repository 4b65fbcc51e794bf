# After a restore, an enroller token could take over a robot

**Found by** a model reviewer, from the code.

**Symptom.** A robot had first enrolled after the backup. Without the restored node's log, an enroller token could enroll another key for it until it renewed its certificate.

**Cause.** The state had no key for the robot, which is how a robot looks before its first enrollment.

**Fix.** After a restore, such an enrollment asks the partitions. A robot that has connected has a key, so only an admin or an enrollment reset lets it enroll again.

**Still open** for a robot that no partition has seen. No surviving node can tell it from a robot that is yet to enroll, which must be accepted.
The robot's certificate is the only trace, and it is not presented before the robot connects. Refusing every robot without a key would end the enrollment by enroller tokens after any restore.
The token gains nothing that it could not do at the time of the backup. So no fix is possible after a rebuild. Where a gateway or a partition survives, one is possible, and none was built:

- A bit for each enrolled robot in the view takes 125 kB at 1,000,000 robots, which a gateway writes before it acknowledges an order. It needs its own delta format, and refuses the true robot's repeated enrollment too.
- Storing each enrollment in a partition makes every enrollment depend on one.
- Letting the earlier certificate prevail at its renewal leaves the second one valid, and favours a stolen key whose reset the restore has lost.

**Test.** `ControllerRestoreTest.enrollerCannotReplaceTheLostKeyOfARobotThatHasConnected`. Expected to fail: `ControllerKnownIssuesTest.robotThatEnrolledAfterTheBackupAndNeverConnectedCannotBeEnrolledAgain`.

**Cost.** In a restored cluster, a first enrollment by an enroller token needs an answer from every partition.

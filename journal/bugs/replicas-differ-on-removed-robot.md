# A partition's replicas differed on a robot that a restore had removed

**Found by** a model tester of the report fixes, by reading the code. A unit test confirmed it; it was not shown on separate processes.

**How it showed.** A restore removed a robot, one replica restarted from a snapshot, and an import returned the robot. The replicas then had different timelines and departures for it, which attribute posted incidents and hourly sums.

**Cause.** A running replica kept the robot's last cohort id. A snapshot has cohorts only for the robots of the inventory.

**Fix.** From feature level 3, every replica clears the cohort of a robot that the inventory lacks.

**Test.** `MovedRobotTest.replicasAgreeOnARobotThatARestoreRemovedAndAnImportReturned`.

# After a restore, hourly sums counted reports under another cohort

**Found by** a model tester of the operations part.

**How it showed.** 119 reports of a task that the backup lacked were added to the earlier task of their robot.

**Cause.** A restore dropped the departures from cohorts that it had removed, so the next departure covered their time.

**Fix.** The stays in those cohorts are saved by name first, as at a split.

**Test.** `MovedRobotTest.reportsKeepACohortThatARestoreHasReassigned`.

**Cost.** Feature level 3.

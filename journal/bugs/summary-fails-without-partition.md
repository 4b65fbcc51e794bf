# `robot summary` failed while a partition was down

**Found by** a model tester of the fixes to reports and commands.

**How it showed.** With the only partition down, the command failed instead of giving the last counts, because a robot that never connected had once been moved. No release had this bug.

**Cause.** The search for the statuses of moved robots queried the partition of every incomplete cohort with a site cache or a robot that was ever moved.

**Fix.** It considers only robots that came from another partition.

**Test.** `ReturnedOfflineRobotTest.summaryHasTheLastCountsOfASilentPartitionAfterAMoveWithinIt`.

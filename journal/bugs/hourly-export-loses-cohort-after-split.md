# Hourly sums lost their cohorts after a split

**Found by** a model tester of the reports part.

**How it showed.** After `cluster split`, the earlier reports of the moved sites had no hardware revision and no task.

**Cause.** The parent keeps those reports, but dropped the child's cohorts and the robots' cohort ids.

**Fix.** At a split, each robot's stays in the child's cohorts are saved by name. For a split at feature level 2, the cohorts come from the cluster's inventory, so a robot that has moved since is counted in its later cohort at that site, or in none.

**Test.** `SplitStateTest.parentKeepsTheCohortsOfItsReports`, `fleetSuppliesWhatASplitAtLevel2HasDropped`.

**Cost.** Feature level 3. The parent's snapshot grows by three names for each robot that it gives up.

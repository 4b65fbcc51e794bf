# Reports from before a split at feature level 2 followed their robot

**Found by** a model tester of the storage part.

**How it showed.** A cluster was split on `7ed38c35` and upgraded, and a robot of the child then moved. Its 50 earlier reports counted for its new site in `report totals --site`, and their hourly sums had no cohort.

**Cause.** The parent kept those totals, but not the name of their site, so they counted for the site that the robot had now.

**Fix.** From feature level 5, the parent's leader looks the site up in the cluster's inventory and adds it to a configuration entry, with the robot's cohort if the robot is still there. The replicas save both by name.

**Test.** `SplitStateTest.reportsFromBeforeASplitAtLevel2KeepTheirSiteAndCohortAfterAMove`.

**Cost.** Feature level 5, and one pass over the partition's robots for each view. For a robot that moved before that level, the partition no longer has the cohort; nor the site, if the robot has reported to the parent since or the controllers were restored.

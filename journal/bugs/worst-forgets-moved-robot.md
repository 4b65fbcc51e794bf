# `robot worst` forgot the events of a robot that changed its partition

**Found by** a model tester of the reports part.

**How it showed.** A robot with 41 takeovers was listed with 1 after a move.

**Cause.** The counts stayed in the former partition, which listed only its current robots.

**Fix.** Partitions also list the robots with events that have left a cohort, and the controller sums those over all partitions. A split leaves the counts in one half only, and the upgrade clears the copies of earlier splits.

**Test.** `FindingsTest.worstRobotsHaveTheirEventsOfAllPartitions`, `MovedRobotTest`, `SplitStateTest.onlyTheChildKeepsTheEventsOfItsRobots`.

**Cost.** Feature level 3. The query needs every partition, and a second round if a robot with events has moved.

# `robot worst` omitted a robot whose events followed its move

**Found by** the project's own measurements: seed 300330 at `d3df412f`, through `ExactGateCounts`.

**How it showed.** A canary was moved out of the rollout, to a site of another partition. It had its only safety stop before it left the candidate. The ranking did not list it.

**Cause.** Only the former partition knows that the robot left the scope, and it named only robots with events in that partition.

**Fix.** From feature level 5, a partition names every robot that has left the scope. The controller sums their events, and drops those without any.

**Test.** `WorstRobotsTest.listsARobotThatLeftTheScopeAndHasEventsOnlyInAnotherPartition`.

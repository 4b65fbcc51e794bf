# `robot worst` omitted a robot whose events followed its move

**Found by** the project's own measurements: seeds 300330, 300910, 300920 and 301420 at `d3df412f`, through `ExactGateCounts`.

**How it showed.** A canary was moved out of the rollout, to a site of another partition. It had its only safety stop before it left the candidate. The ranking did not list it. In the last seed, it omitted a robot that was moved while the wall clock of the partition's leader was behind.

**Cause.** The controller asked the partitions which robots had left the scope. They named only robots with events in the former partition, and compared the wall time of the move with the rollout's start.

**Fix.** The controller adds the robots of its own record of moves, which is ordered by the log. It sums their events, and drops those without any. A first fix made the partitions name robots without events too, which left the wall clock in it.

**Tests.** `WorstRobotsTest.listsARobotThatLeftTheScope*`.

# A promoted model has no lease (no fix is possible)

**Found by** the project's own measurements.

**Symptom.** An offline robot keeps a promoted model after its rollback or recall, until it reconnects.

**Why no rule can do better.** Take two histories in which the robot's link fails at the same moment. In one the model is then rolled back,
and in the other it is not. The robot observes the same in both, so it acts the same. If it leaves the model after some time, every
long outage takes good models off working robots, and stops those without a fallback, or puts them on a model that was replaced for a reason.

**The brief is kept.** It requires the lease of canaries, and that unreachable robots get the rollback first when they reconnect. A
probe makes a suspect promoted model a candidate again, with a lease. `rollout rollback --wait` waits for such a robot, and names it.

**Test.** `RevertKnownIssuesTest.offlineRobotLeavesAPromotedModelWithinTheLease`, an expected failure.

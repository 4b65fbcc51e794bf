# An incident of a robot that went offline at its switch counts for the old model (open)

**Found by** a model tester of the clients part, from the code.

**How it shows.** In a unit test, a robot gets its grant and loses its link before its next frame, which is due within a second. An incident that is posted before it returns has the old model, and keeps it.

**Why it remains.** At the time of the post, that robot and one that lost its link just before the grant have sent the same, and need opposite answers. The agent's activation log does not help, because it arrives after the post. A stored incident is immutable.
Refusing the post until the robot returns would block the whole batch for every offline robot.

**Test.** `ModelTimelineTest.incidentOfARobotThatWentOfflineAtItsSwitchHasTheCandidate`, which is expected to fail.

# A restore halted a gateway

**Found by** the seeded simulation, once it had restores (1 of the first 90 seeds of `RestoreRun`).

**Symptom.** A gateway with a connected robot halted with an `IndexOutOfBoundsException` when it got the view of a restore that had erased the robot's cohort.

**Cause.** A new generation closes every session, but a session stayed in its shard until the connection's close event. Meanwhile the shard looked up its old cohort id in the new view.

**Fix.** The shard drops the sessions, and their grant requests, at once.

**Test.** `GatewayGenerationTest.survivesARestoreThatErasesTheCohortOfAConnectedRobot`.

# An outdated follower seemed to drop alarms after the loss of the majority (no bug)

**Found by** a model tester of the fixes to decisions, from the code.

**Suspicion.** Nodes report a leader as reachable for 3 s after its loss, which keeps an outdated follower from acting, and a follower acts only on alarms of the last second.

**Result.** A longer age was built, and changed nothing for lasting harm, a burst of one second or a single critical event. The gate raises an alarm again for as long as its evidence holds, so the rollback is only delayed, by about 4 s. The change was not kept.

**Test.** `IsolatedReplicaTest.outdatedFollowerActsOnAnAlarmThatFollowedTheLossOfTheMajority`.

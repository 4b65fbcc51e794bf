# A rollout without enrolled robots never got `reverting`

**Found by** a rerun of the reproducer of [many-orders-block-revert](many-orders-block-revert.md), whose set-up failed.

**Symptom.** Without a majority, and with a gateway down, the rollback of a rollout whose robots had never enrolled answered `outcome_unknown` however often it was repeated. `2b70d7d2` answered `reverting`.

**Cause.** [reverting-without-affected-robot](reverting-without-affected-robot.md) waits for an affected robot, and none can connect.

**Fix.** If the controller's log shows that no robot of the rollout's cohorts, or of others with its model, has enrolled, a gateway with any robot is enough, and the message says so. The log cannot show that after a restore, after 100,000 audit records, or for a simulated fleet, so those still get `outcome_unknown`.

**Failed first.** The first version looked only at the rollout's cohorts. The reproducer of [pilot-robot-counts-as-reverting](pilot-robot-counts-as-reverting.md) then got `reverting` again while a pilot's robot kept the model (`outcomeIsUnknownIfAnEnrolledRobotHasTheModelFromAnotherRollout`).

**Test.** `ReverterTest.anyConnectedRobotIsEvidenceIfNoRobotOfTheRolloutHasEnrolled`, and `outcomeIsUnknownWhileTheOnlyEnrolledCanaryIsNotConnected` for the other side.

**Cost.** A controller that was cut off before the rollout's first robot enrolled answers `reverting`, although that robot may be beyond its reach. The message then advises the other controllers, which the `koru` command and `KoruClient` ask anyway.

# `reverting` although the only connected robot had the model from another rollout

**Found by** a model tester of the fixes to decisions. It remained from [reverting-without-affected-robot](reverting-without-affected-robot.md).

**Symptom.** A pilot had promoted a model at one site, and a second rollout of it ran elsewhere. A node without a majority that had only the pilot's robots answered the rollback of the second with `reverting`, and no robot reverted.

**Cause.** The gateway's receipt compared digests only. An order also names its rollout.

**Fix.** `OrderReach` uses the rule by which the gateway matches orders to cohorts.

**Test.** `GatewayOrderTest.robotWithTheModelFromAnotherRolloutIsNotAffected`.

**Cost.** None.

# After a restore, one robot's old order took the fleet off a retried model

**Found by** a model tester of the recovery fixes.

**Symptom.** A rollback and the promotion of its retry both followed the backup. A robot that had been off since the rollback reconnected after the restore and the baseline.
It returned the rollback's order, and every cohort left the good model, although a gateway had returned the state after the promotion.

**Cause.** An order whose rollout the backup lacks is applied by digest. Since [late-rollback-loses-to-baseline](late-rollback-loses-to-baseline.md) it also prevails over a baseline;
before the baseline it always revoked the model. Nothing told it from the rollback of the retry.

**Fix.** The state keeps the ids of the orders that a returned view had settled. That view has their lasting effect, so such an order is only audited and settled.

If no gateway has such a view, the robots are the evidence. A Hello names the rollout that promoted the robot's model, and an order has the log index at which it was issued.
After a restore the gateways pass these reports on, and the state keeps the latest of each cohort. An order omits a cohort that had its model from another rollout at a later index.
A robot can report only for its own cohort, and a report assigns no model.

**No fix is possible** for a cohort none of whose robots has reported the retry when the order arrives. The cluster then has the same data as after a rollback without a retry
whose other robots were offline, and there the order must take effect at once. Agents of earlier releases send no report. The model then needs another retry.

**Test.** `RestoreTest.orderOfAParkedRobotKeepsTheFleetOnALostRetry`, `RecoveryControlTest.orderThatALostRetrySupersededKeepsTheRetriedModel` and `onlyALaterPromotionOfItsModelExemptsACohortFromAnOrder`.
`orderThatReturnsBeforeAnyViewKeepsTheRetriedModel` is the expected failure.

**Cost.** Feature level 4: 8 bytes for each order that a restore has lost. Level 5: a command, and about 110 bytes of state for each cohort with a lost promotion. About 85 bytes in each Hello.

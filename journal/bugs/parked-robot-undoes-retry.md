# After a restore, one robot's old order took the fleet off a retried model

**Found by** a model tester of the recovery fixes.

**Symptom.** A rollback and the promotion of its retry both followed the backup. A robot that had been off since the rollback reconnected after the restore and the baseline.
It returned the rollback's order, and every cohort left the good model, although a gateway had returned the state after the promotion.

**Cause.** An order whose rollout the backup lacks is applied by digest. Since [late-rollback-loses-to-baseline](late-rollback-loses-to-baseline.md) it also prevails over a baseline;
before the baseline it always revoked the model. Nothing told it from the rollback of the retry.

**Fix.** The state keeps the ids of the orders that a returned view had settled. That view has their lasting effect, so such an order is only audited and settled.

**Still open** if the order returns before any later view, or if the view returns below feature level 4. The model then needs another retry. The order alone cannot show that a retry followed.

**Test.** `RecoveryControlTest.orderThatALostRetrySupersededKeepsTheRetriedModel`. `orderThatReturnsBeforeAnyViewKeepsTheRetriedModel` is the expected failure.

**Cost.** A state field and a log rule of feature level 4: 8 bytes for each order that a restore has lost.

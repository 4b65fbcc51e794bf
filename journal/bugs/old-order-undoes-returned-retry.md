# An old order undid a retry that a gateway had returned

**Found by** a model tester of the operator's part.

**Symptom.** The backup had the first rollout. Its rollback and the promoted retry were lost. A parked robot returned the order, and the fleet left the model.

**Cause.** The [earlier fix](parked-robot-undoes-retry.md) covered only an order whose rollout the backup lacks.

**Fix.** An order that a returned view had settled omits the cohorts in which another rollout had promoted its model.
The first rule, which omitted every cohort without a revocation, [lost part of a plain rollback](returned-rollback-allows-baseline.md).

**Test.** `RecoveryControlTest.orderThatALostRetrySupersededKeepsTheRetriedModel`.

**Cost.** A log rule of feature level 5.

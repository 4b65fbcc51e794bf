# A webhook with `--events held` lost a decision

**Found by** a model tester of the clients part.

**How it showed.** A cohort rollback that the receiver had refused was never sent again once the whole rollout was rolled back.

**Cause.** The event `held` was derived from the rollout's state at each attempt.

**Fix.** It is derived from the decisions that precede the cohort rollback.

**Test.** `WebhookServiceTest.cohortRollbackStaysHeldAfterItsRolloutHasEnded`.

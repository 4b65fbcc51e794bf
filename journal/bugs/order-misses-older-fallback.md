# An unsaved rollback missed a moved robot on an older fallback

**Found by** a model reviewer, from the code.

**How it showed.** In a unit test, a moved robot entered [an older model of its new cohort's history](moved-robot-ignores-older-fallback.md), and kept it after an order that rolled back that model's rollout.

**Cause.** A directive names no rollout for an older fallback, so the agent replaced the model's rollout id by 0, which no rollback order has.

**Fix.** The agent keeps the id that the model had in the former cohort.

**Test.** `ModelSlotTest.unsavedRollbackCoversAnOlderFallbackThatTheRobotHasFromItsFormerCohort`.

**Cost.** If different rollouts promoted the model in the two cohorts, the robot obeys an order for the former cohort's rollout instead, until a directive names the model.

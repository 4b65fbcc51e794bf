# A rollback without a majority halted its controller

**Found by** the seeded simulation.

**How it showed.** A controller without a leader halted with `rollout 'model-5' does not exist`, seconds after it had sent that rollout's revert order.

**Cause.** To word its answer, it looked the rollout up in the log's state without the reverts at its end. That state lacks a rollout whose start one of them allowed.

**Fix.** A rollout that this state lacks counts as having enrolled robots, so `reverting` needs a gateway's stored copy.

**Test.** `OrderBuilderTest.rolloutThatTheStateLacksMayHaveEnrolledRobots`.

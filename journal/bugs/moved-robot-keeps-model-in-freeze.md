# A moved robot kept a rolled-back model in a freeze window

**Found by** a model tester of the decisions part. The robot was moved while it was off, and still ran the model 45 s after it
reconnected.

**Cause.** A rollback revokes a model only in the cohorts that received it.

**Fix.** A cohort's desired state names the models that are revoked in its robots' former cohorts. A robot drops such a model if
it has it from another cohort and the new one does not list it. Putting all rolled-back rollouts into every directive was
rejected: each rollback would reach the whole fleet, and cohort rollbacks would not fit.

**Test.** `CohortHistoryTest`, `MovedRobotTest`.

**Cost.** A new field, from feature level 3.

**Remains.** A robot that has the same model from a third cohort leaves it too, and stops until it has one of its new cohort if it stores none. The robot's own former cohort would not suffice, because it may
have been moved twice while offline. A list for each robot was not tried. `RevertKnownIssuesTest.movedRobotIgnoresTheRollbackOfAnotherRobotsFormerCohort` is the expected failure.

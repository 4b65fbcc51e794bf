# A moved robot kept a rolled-back model in a freeze window

**Found by** a model tester of the decisions part. The robot was moved while it was off, and still ran the model 45 s after it
reconnected.

**Cause.** A rollback revokes a model only in the cohorts that received it.

**Fix.** A cohort's desired state names the models that are revoked in its robots' former cohorts. A robot drops such a model if
it has it from another cohort and the new one does not list it. Putting all rolled-back rollouts into every directive was
rejected: each rollback would reach the whole fleet, and cohort rollbacks would not fit.

**Test.** `CohortHistoryTest`, `MovedRobotTest`.

**Cost.** A new field, from feature level 3.

**A second bug.** A robot that had the same model from a third cohort left it too, and stopped until it had one of its new cohort.

| Option | Why not, or why |
|---|---|
| The agent compares the cohort from which it has the model | Misses the second cohort of a robot that was moved twice while offline, and needs a new agent |
| The view lists each robot's revocations | Every moved canary of every rolled-back rollout, for ever, and few cohorts would share a state |
| **The view lists the exempt robots, and the gateway applies that** | Empty unless a cohort's robots come from cohorts that disagree on a promoted model. Works with agents of 9eedafde |

It needs level 7, because an earlier gateway would pass the lists to the robots. `RevokedModelTest` covers it.

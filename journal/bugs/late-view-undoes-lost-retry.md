# A returning gateway undid a later rollout that a second restore had lost

**Found by** a model reviewer, from the code.

**Symptom.** A restore lost the rollback of v2, and a later rollout promoted v2. A second restore lost that rollout too. A gateway that had been down since the first returned the rollback, and the robots left v2.

**Cause.** [The earlier fix](second-restore-undoes-later-rollout.md) dated a rollout by its start decision. A baseline saves that anew for a lost rollout, so all of those counted as earlier than the view.

**Fix.** A rollout stores the generation of its start, and views carry it. Before the baseline, the reported promotions and the restored node's own log show which cohorts had it.

**Test.** `RecoveryControlTest.lateRollbackKeepsALaterRolloutThatASecondRestoreHasLost`.

**Cost.** A log rule and a field of feature level 6.

**Remains.** If no log, gateway or robot has shown the later promotion before the old view returns, the state has no trace of it, and the view revokes the model. [An old order](parked-robot-undoes-retry.md) does the same.
`RecoveryControlTest.lateRollbackKeepsALaterRolloutThatNoSurvivorHasReported` is the expected failure.

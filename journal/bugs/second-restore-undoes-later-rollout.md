# After a second restore, a returning gateway undid a later rollout

**Found by** a model tester of the recovery fixes, from the code.

**Symptom.** A restore lost the rollback of v2, and a later rollout promoted v2. After a second restore, a gateway that had been down since the first returned the rollback, and the robots left v2.

**Cause.** Only rollouts that no restore had interrupted counted as later ones. That was meant to exclude lost rollouts, whose start a baseline saves in the new generation. Before the baseline, nothing was exempt.

**Fix.** The start decision tells a lost rollout from a later one. A returned view spares the cohorts in whose history, cleared or not, a later rollout promoted the model.

**Test.** `RecoveryControlTest.lateRollbackKeepsALaterRolloutAfterASecondRestore`, and `lateRollbackUndoesALostRolloutAfterASecondRestore` for the converse.

**Cost.** A log rule of feature level 5.

# A lost rollout displaced a later one of its model

**Found by** a model tester of the operator's part, from the code.

**Symptom.** After a second restore, the baseline promoted a rollout that the first had lost, and the later rollout's rollback did nothing.

**Cause.** Lost rollouts stayed until a baseline used them, and then counted as the latest.

**Fix.** A start drops the lost rollouts of its model that share a cohort with it.

**Test.** `ClearedHistoriesTest.startSupersedesALostRolloutOfItsModel`.

**Cost.** A log rule of feature level 5.

# Between a restore and the baseline, `rollout suspend` found no watched rollout

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** The command failed with "no reachable gateway knows an active rollout", although the rollout was watched and the robots ran its model.

**Cause.** A gateway took the digest from its assignments, and a restore clears those.

**Fix.** The view's entry of a monitored rollout has the digest.

**Test.** `RestoreTest.watchedRolloutCanBeSuspendedBeforeTheBaseline`, with and without running controllers.

**Cost.** One view field of feature level 6.

**Remains.** If the promotion followed the backup, the restore ends or loses the rollout, so no view lists it and the command fails as before. `koru rollout rollback` covers an ended one, but needs a controller.
`RestoreTest.rolloutThatARestoreHasLostCanBeSuspended` and `rolloutThatARestoreHasEndedCanBeSuspended` are the expected failures.

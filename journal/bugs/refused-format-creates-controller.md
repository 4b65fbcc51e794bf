# A refused `node format` formatted the controller

**Found by** a model tester of the operations part.

**Symptom.** On a volume with only a partition's log, the command exited with 4, and the controller then led with an empty state.

**Cause.** Each group was checked just before it was formatted. `cluster recover` had the same order problem.

**Fix.** The format first checks all groups, and counts discarded logs. A marker file lets an interrupted format be repeated. The
recovery starts with the step that can be refused.

**Test.** `ClusterDirectoryTest.refusedFormatAndRecoveryChangeNoGroup` and `formatCanBeRepeatedAfterAPowerLossAtAnyWrite`.

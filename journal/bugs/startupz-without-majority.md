# A dedicated controller's `/startupz` stayed 200 without its majority

**Found by** a model tester of the storage part, from the code.

**Symptom.** The probe between the nodes of a rolling restart passed on a controller that was cut off.

**Cause.** It required only that the replica had caught up once.

**Fix.** It also requires a leader.

**Test.** `ClusterServiceTest.controllerIsNotReadyWithoutItsMajority`.

# A stale partition turned an unrelated surge into a rollback

**Found by** a model tester of the core part, from the code.

**Symptom.** Takeovers rose x12 on both models after the promotion. If any partition's data was over 5 s old at the end of the minute on the old model, the gate rolled back.

**Cause.** The confirmation took stale data for the absence of a continuing rise.

**Fix.** It reads the cohorts whose data is fresh, or if there are none, the data that has arrived. Without any evidence of a continuing rise it still rolls back.

**Test.** `GrossHarmConfirmationTest.keepsAGoodModelIfAPartitionIsStaleAtTheEndOfTheMinute` and `rollsBackIfNoDataFollowsTheSwitch`.

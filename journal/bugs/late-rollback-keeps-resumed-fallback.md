# A late gateway's rollback left the model as a fallback

**Found by** a model tester of the operations part.

**Symptom.** Found by reading the code, and shown by the test. If the baseline after a restore came before the gateway's return, a
rolled-back model stayed a fallback.

**Cause.** A returned rollback spared every cohort whose history had the model, as if a later decision had assigned it.

**Fix.** It removes a fallback that only rollouts from before the restore have promoted. A model that the operator has declared as
the baseline stays.

**Test.** `RecoveryControlTest.lateRollbackRemovesAFallbackThatTheBaselineResumed`.

**Cost.** A log rule of feature level 3.

# A refused step left the fleet on gross harm

**Found by** a model tester of the core part, from the code.

**Symptom.** If the log refused the step that moves the fleet to the old model, no second one followed. The robots kept the candidate until a further alarm or the timeout of 60 s rolled it back, without the test for an unrelated surge.

**Cause.** The leader kept the alarm deferred although its probe no longer existed.

**Fix.** It raises the alarm again at its next decision, and rolls back if that probe is refused too. The confirmation of one canary needed no change in the same test, because its flood raises further alarms.

**Test.** `InterruptedConfirmationTest.repeatsTheProbeOfGrossHarmAfterARefusedStep` and `rollsBackGrossHarmIfTheRepeatedProbeIsRefusedToo`.

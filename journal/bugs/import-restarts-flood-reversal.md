# An import erased the evidence of a flood's reversal

**Found by** a model tester of the core part, from the code.

**Symptom.** If an import added a cohort to the watch in the first 30 s of a flood's probe, or every four minutes, no rollback followed within 15 minutes.

**Cause.** A watch that gains cohorts gets a new gate, whose logs of events and working time were empty. The reversal reads the flood and the quiet time after it from them.

**Fix.** The new gate continues those logs.

**Test.** `InterruptedConfirmationTest.finishesTheReversalOfAFloodAlthoughImportsExtendTheWatch`.

# A measured value that was 0 was never tested

**Found by** a model tester of the gate part.

**Symptom.** A candidate that reported 50 passed stage 1.

**Cause.** Ranks are those of relative changes, which a baseline of 0 does not have.

**Fix.** `UnrankedValues` compares such canaries with the worst such control, and starts a probe if most are beyond the limit.

**Test.** `UntestedStageTest.testsAValueWithoutAPositiveBaseline`.

**Cost.** None.

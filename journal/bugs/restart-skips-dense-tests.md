# After a restart between shifts, no measured value was tested

**Found by** a model tester of the leads part.

**Symptom.** A value of 50 against 1 passed stage 1.

**Cause.** A restarted controller has no recent sums, and a metric without a baseline was not awaited.

**Fix.** `Period` takes the baseline from the history or the cumulative sums then. `UnrankedValues` judges cohorts that have never sent the value.

**Test.** `UntestedStageTest.takesDenseBaselinesFromTheTotalsAfterARestart` and `testsAValueWithoutAPositiveBaseline`.

**Cost.** None.

# A stage that started during a break tested no measured value

**Found by** a model tester of the core part.

**Symptom.** A value of 50 against 1 passed, because the robots were idle for the first 270 s.

**Cause.** A metric without data passed after a timeout that ran while the canaries were idle.

**Fix.** The timeout counts the canaries' working time. After the last look, limits that are still open are tested once a minute.

**Test.** `UntestedStageTest.testsValuesOnceTheCanariesWork`.

**Cost.** None.

**Rejected.** Starting to count only once a canary works would miss a model that keeps its robots idle.

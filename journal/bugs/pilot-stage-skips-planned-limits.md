# A pilot stage never tested the limits in its plan

**Found by** a model tester of the gate part.

**Symptom.** A model with a fifth of the throughput passed.

**Cause.** The dense tests needed a draw.

**Fix.** A stage that pilots fill starts a period with the controls as its other arm. The tests that hold or probe use it, and the exact tests skip it. The plan omits dense limits for a stage that adds no canary.

**Test.** `UntestedStageTest.testsTheThroughputOfAPilot`.

**Cost.** None.

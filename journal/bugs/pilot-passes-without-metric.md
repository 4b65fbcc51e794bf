# A pilot stage passed although a metric had stopped

**Found by** a model tester of the leads part.

**Symptom.** The candidate no longer sent `cycle_time`.

**Cause.** `metric_missing` needed a draw.

**Fix.** A stage that pilots fill starts a period with the controls as its other arm. The tests that hold or probe use it, and the exact tests skip it. A stage without a period compares all cohorts by their models.

**Test.** `UntestedStageTest.holdsAPilotThatStopsSendingAMetric`.

**Cost.** None.

# An import that extends a watch restarts its detectors (open)

**Found by** a model developer, from the code.

**Symptom.** In a unit test, a gate that is recreated every ten minutes does not roll back a fleet-wide rise of x1.5 in six hours. Without that, it does. This has not been shown with imports on a cluster.

**Cause.** A watch that gains cohorts gets a new plan, and `RolloutGate.restoreChanges` then recreates the gate on every controller. The detectors' scores are only in memory.

**Why it remains.** No fix was tried. The new gate would have to take the scores from the old one, or from saved records.

**Test.** `WatchEscapesTest.rollsBackARiseOfAHalfAlthoughTheGateIsRecreatedEveryTenMinutes`, an expected failure. It recreates the gate directly, without an import.

# A shock in an early canary rolled back a good model

**Found by** the project's own measurements.

**Symptom.** Incidents rose x50 on both models in one canary, 30 s after its switch. The `cohort` or `rate` rule rolled it back, often with the whole rollout.

**Cause.** A rise that began with the switch needed no probe. And the rate rule kept using a canary's events after a probe had seen the same rise on the old model.

**Fix.** Evidence from one canary starts a probe, unless nearly all of its robots have an event within 4 s. The probe's [reversal](one-canary-is-reverted-late.md) decides.
The rate rule omits a canary whose rise a probe has seen on the old model.

**What failed.** Scaling a canary's expected events by its own rate on the old model, inside the test's window, only took 18 false rollbacks of 200 to 16: the rule chooses its window, and chose one without that time.

**Test.** `GateRegressionTest.shockInOneCanaryRollsBackAtMostOnePercent`, and `CanaryDetectorTest` for shocks and an undeclared bad first minute in one canary.

**Cost.** With one or two canaries, the final rollback of fleet-wide harm waits for a second canary or the reversal. The robots are off the candidate as early as before.

**Remains.** A shock of x10 for 15 minutes gave 3 false rollbacks in 300 trials of the unit tests' fleet: it can look ended by chance.

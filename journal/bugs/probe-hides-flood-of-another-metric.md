# A probe of one metric hid a flood of another

**Found by** a model tester of the core part, from the code.

**Symptom.** During a site's probe of takeovers, its candidate arm could flood with safety stops and stay on the candidate.

**Cause.** The flood rule ignored probed cohorts. A final clear then accepted the level of every metric over both arms, and a flood of any metric if the tested one had flooded.

**Fix.** A flood takes its cohorts out of a probe of a smaller rise in another metric. A clear accepts the other metrics only at their level on the old model, and only the tested metric's flood.

**Test.** `WatchEscapesTest.floodOfAnotherMetricTakesItsCohortsFromAProbe`.

# A site that lost half of its working time kept the model

**Found by** the project's own measurements.

**Symptom.** With the loss from 100%, 7 of 20 trials had no rollback in 12 hours.

**Cause.** `DenseLevelDetector` ignored the working share outside the whole fleet, because robots that idle at one site are ordinary. Only the check 15 minutes after a stage's switch could see it.

**Fix.** It tests every scope, and leaves out only cohorts that work in shifts while they are idle. A probe then decides.

**Test.** `WatchEscapesTest.rollsBackASiteThatWorksHalfOfTheTimeOnlyIfTheOldModelWorksMore` and `GateRegressionTest.lostWorkingTimeAtOneSiteDoesNotEscape`.

**Cost.** A site whose demand stays low for hours is probed. Each such alarm triples its threshold.

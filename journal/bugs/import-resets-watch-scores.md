# An import that extended a watch restarted its detectors

**Found by** a model developer, from the code.

**Symptom.** With an import of a new cohort every ten minutes, a fleet-wide rise of x1.5 was not rolled back in six hours. A site that worked half of the time stayed too, and a loss of every link did not page.

**Cause.** A watch that gains cohorts gets a new plan, and each controller then creates a new gate. The detectors' scores were only in the old one.

**Fix.** `Gate.inheritScores` moves them to the new scope indexes, with the window in progress and the times since which cohorts have been silent or shut down.

**Test.** The tests of imports in `WatchEscapesTest`, and `GateInventoryTest.keepsTheScoresOfAWatchThatImportsExtend`.

**Remains.** The tests that look back for minutes start again, as do the event logs from which a verdict's evidence comes.

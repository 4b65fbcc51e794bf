# A probe turned one crash into a rollback

**Found by** a model tester of the gate part.

**Symptom.** Robots crashed once, and the `crash` rule fired when a probe next assigned the candidate.

**Cause.** The `FAILED` gauge takes any switch after a crash for the robot's own revert.

**Fix.** `CrashRule` counts at most as many failed robots as there were crashes since the cohort's latest assignment, and ignores robots that leave the model over 100 s after the last crash. The gauge itself is unchanged, because snapshots hold it.

**Test.** `CrashRuleTest.ignoresTheSwitchesOfAProbe` and `ignoresALeaseExpiry`.

**Cost.** None.

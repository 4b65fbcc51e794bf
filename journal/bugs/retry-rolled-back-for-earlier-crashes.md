# A retry was rolled back for the first attempt's crashes

**Found by** a model tester of the gate part.

**Symptom.** The rollback came after 2 s, before any robot had run the model.

**Cause.** The `FAILED` gauge belongs to the model and lasts 15 minutes.

**Fix.** `CrashRule` counts at most as many failed robots as there were crashes since the cohort's latest assignment, and ignores robots that leave the model over 100 s after the last crash. The gauge itself is unchanged, because snapshots hold it.

**Test.** `CrashRuleTest.judgesARetryByItsOwnCrashes`.

**Cost.** None.

**First attempt.** It missed a retry that did crash again, because the gauge did not change and so nothing triggered the check. A crash now does.

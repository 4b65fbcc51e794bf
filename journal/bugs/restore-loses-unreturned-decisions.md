# A restore loses what no survivor has (open)

**Found by** a model reviewer, from the manual.

**Symptom.** Decisions and reports that followed the backup are lost if no log, gateway or robot returns them. Reports of first-release agents can then get no site or a wrong one, and the
rollback of a cohort that the first release created may have to be repeated.

**Cause.** No surviving byte has the data. A first-release report has only an index and a 14-bit hash of its site, and such a cohort's stable id is an index that the restore has freed.

**Fix.** None is possible: a cluster in which the decision was never made leaves the same survivors. What survivors do have is returned: [rollbacks](late-rollback-loses-to-baseline.md),
[watches](lost-promotion-not-watched.md) and [generations](recovery-behind-fast-clock-is-ignored.md). Rollbacks before a robot's last 16 return only through a log or a gateway.

**Test.** Expected to fail: `ControllerKnownIssuesTest.writeThatTheLoserOfTwoRestoresConfirmedSurvives` loses a write that followed the backup.

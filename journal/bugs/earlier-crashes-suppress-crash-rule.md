# The crashes of an earlier candidate excused those of the next

**Found by** a model tester of the core part.

**Symptom.** A model crashed its canary and was rolled back. Its successor crashed another cohort of that site, and was not rolled back.

**Cause.** `CrashRule` took a control's crashes on any other model in the last 15 minutes for trouble at the site.

**Fix.** It counts only crashes on a model that the control still runs, and ignores cohorts that another rollout has taken.

**Test.** `CrashRuleTest.controlExcusesCrashesOnlyOnAModelThatItStillRuns`.

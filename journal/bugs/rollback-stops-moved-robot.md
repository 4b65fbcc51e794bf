# A rollback stopped a moved robot

**Found by** a model tester of the decisions part. A robot in a cohort without a known-good model stopped although it stored a
fallback, and `--wait` exited with 0.

**Cause.** Only slots of the present cohort could replace a model, and the progress sought stopped robots in the withdrawn cohorts
only.

**Fix.** Every slot that the new cohort lists is relabelled. While that cohort has no model, the former cohort's fallbacks remain
usable. The progress counts moved robots that are out of service.

**Test.** `CohortHistoryTest`, `MovedRobotTest`.

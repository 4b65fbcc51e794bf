# A freeze at one site refused a start of 50%

**Found by** a model tester of the manual part.

**Symptom.** `rollout start` exited with 4, although eight other sites were free.

**Cause.** The draw dropped its freeze filter unless twice as many cohorts remained as it needed.

**Fix.** The first draw always omits frozen cohorts, and takes at most half of the rest. A start is refused only if no cohort is free or a pilot site is frozen.

**Test.** `StageDrawTest.drawsTheFirstStageOutsideAFreeze`.

**Cost.** None.

# An unsaved rollback stopped the cohort that it omits

**Found by** a model tester of the decisions part.

**Symptom.** Without a majority, a cohort's fallback was recalled and its model rolled back. Its robot got `safe_stop`.

**Cause.** The order covered every cohort, although the validation omitted that one.

**Fix.** `OrderBuilder` lists only the cohorts that keep a stored model after the unsettled orders, also for the gate's rollbacks. The leader still saves the whole request, and pages.

**Test.** `OrderControlTest.orderLeavesOutCohortsWhoseFallbackAnUnsavedRecallTakes`.

**Cost.** Below feature level 3, such a rollback needs a majority.

# `reverting` did not say that cohorts kept the model

**Found by** a model reviewer, from the code.

**Symptom.** Without a majority, an order left out cohorts that had no fallback or had used up their stored ones. The answer was the same as for a complete order.

**Cause.** Only the response of a saved rollback listed omitted cohorts.

**Fix.** The message names both kinds. That the second kind waits for a majority has no fix: a robot can only switch to a model that it stores or that a leader grants, and for any number of stored fallbacks, one more unsaved rollback uses them up. The only other outcome is to stop the robots, which a confirmed recall does.

**Test.** `ReverterTest.revertingNamesTheCohortsThatKeepTheModel`, `OrderControlTest.describesTheCohortsWhoseStoredFallbacksAreUsedUp`.

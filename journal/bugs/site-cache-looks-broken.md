# A working site cache looked broken

**Found by** a model in the role of a user. The cache was `never connected`, and `cluster status` warned that its cohort had no known-good model.

**Cause.** A cache is a row of the inventory, and sends no status.

**Fix.** The robot lists and counts omit a cache without a status, as a rollout's progress does, and its own page says what it is. The warning omits cohorts of caches. A new state
was rejected, because the CLI of `9eedafde` does not know it.

**Test.** `RevertConfirmationTest.siteCacheInItsOwnCohortDoesNotLookBroken`.

# A site cache's hardware blocked a release

**Found by** a model reviewer, from the code.

**Symptom.** A rollout or baseline of a release was refused, because it had no files for the hardware of a site cache, or the cache had no known-good model.

**Cause.** A cache is a row of the inventory, so its cohort was a target.

**Fix.** A cohort that has only site caches is left out where it would cause the refusal.

**Test.** `SiteCacheTargetTest`.

**Cost.** For a baseline, it needs feature level 4.

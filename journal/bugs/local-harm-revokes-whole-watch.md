# Local harm revoked a watched model everywhere

**Found by** a model tester of the core part.

**Symptom.** A later rollout had taken all sites but one from a promoted model. Crashes at that site rolled the model back in every cohort, so the others lost their fallback and later went back two releases.

**Cause.** A scope that has every canary rolls back the whole rollout, and excluded cohorts did not count.

**Fix.** In the watch they count, unless the gate itself has reverted them.

**Test.** `WatchEscapesTest.rollsBackOnlyTheHarmedSiteAfterLaterRolloutsHaveTakenTheOthers`.

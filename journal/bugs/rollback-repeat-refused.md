# A saved rollback by selector was refused when it was repeated

**Found by** a model tester of the API part.

**Symptom.** With a site that had copied the promotion, the repetition exited with 2 or 4, even with its idempotency key.

**Cause.** The selector was resolved among the cohorts that still had the promotion, and the resolved ids identified the request.

**Fix.** The audit target is the request as it was sent, and the key is looked up first. A selector also matches the cohorts that were rolled back.

**Test.** `OrderControlTest.selectorStillMatchesACopyThatWasRolledBack`, `ReverterTest.isolatedReplicaSavesItsSelectorForASiteThatItLacks`.

**Cost.** From feature level 3, the audit target has the selector and the names in place of the ids.

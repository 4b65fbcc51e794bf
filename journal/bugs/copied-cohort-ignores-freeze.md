# Freeze windows did not cover a cohort that copied the promotion

**Found by** a model tester of the decisions part.

**Symptom.** A robot whose task was renamed after the promotion switched during a window of its site.

**Cause.** `DesiredStates` set `frozen` only for the rollout's members.

**Fix.** It sets the flag for every cohort whose known-good model is the rollout's promotion.

**Test.** `DesiredStatesTest.freezeWindowCoversACohortThatCopiedThePromotion`.

**Cost.** Needs feature level 3, because all replicas must derive the same view.

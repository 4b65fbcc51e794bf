# A surge on both models rolled back a promoted model

**Found by** the project's own measurements.

**Symptom.** All incidents rose x15 for ten minutes after 100%. `gross_harm` rolled back 98 of 100 good models.

**Cause.** Without controls, the first seconds of a surge and of gross harm are the same data.

**Fix.** Below x25, the alarm starts a probe that moves the whole fleet to the old model. The rollback follows as soon as the rate falls there, or after a minute unless the rise
has continued. It also follows at once if the probe cannot be saved within a second, the leader changes, or a cohort is frozen or at its switch limit.

**Test.** `GrossHarmConfirmationTest`, and `GateRegressionTest.surgeAfterThePromotionRarelyRollsBack`. The same seeds now have 1 false rollback in 100.

**Cost.** The robots leave the candidate as early as before, but the rollback is saved some seconds later. Harm that outlasts a switch by over a minute is left to the probe, which exposes part of the fleet again.

**Remains.** A surge of x25 or more, a flood, or one that ends within the minute still rolls back. With the probe for every ratio, x50 on 432 robots missed its limit of 5 s for the rollback, and
the debounce made a continuing x40 look ended.
Raw events would solve the second, as they do [for one canary](flooding-shock-rolls-back-canary.md), but not the first. A probe must also be saved by a majority before any robot switches, whereas a rollback acts at once, so the worst harm would leave the fleet later.

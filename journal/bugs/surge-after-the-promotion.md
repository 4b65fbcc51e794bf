# A surge on both models rolled back a promoted model

**Found by** the project's own measurements.

**Symptom.** All incidents rose x15 for ten minutes after 100%. `gross_harm` rolled back 98 of 100 good models.

**Cause.** Without controls, the first seconds of a surge and of gross harm are the same data.

**Fix.** Below x25, the alarm starts a probe that moves the whole fleet to the old model. The rollback follows as soon as the rate falls there, or after a minute unless the rise
has continued. It also follows at once if the probe cannot be saved within a second, or a cohort is frozen or at its switch limit.

**Test.** `GrossHarmConfirmationTest`, and `GateRegressionTest.surgeAfterThePromotionRarelyRollsBack`. The same seeds now have 1 false rollback in 100.

**Cost.** The robots leave the candidate as early as before, but the rollback is saved some seconds later. Harm that outlasts a switch by over a minute is left to the probe, which exposes part of the fleet again.

## From x25

An overwhelming surge still rolled back at once in release `8cbf5586`. A first attempt with counted events had failed: x50 on 432 robots missed its limit of 5 s for the rollback, and the debounce made a continuing x40 look ended.
Raw events solve both, because the first second on the old model has enough of them.

If the rise continues for 20 s, random periods would give half of the fleet a model whose harm may outlast a switch. `SurgeReversal` keeps the fleet on the old model until the rise has ended, and then returns a few of the worst cohorts.

| x60 at 2,000 robots; 20 trials, tuning seed | `8cbf5586` | Fixed |
|---|---|---|
| False rollbacks after a surge of ten minutes | 20 | 0 |
| Median seconds until harm is off the fleet, and until its rollback | 2, 2 | 2, 3 |
| The same if it outlasts a switch by 5 minutes | 2, 2 | 2, 544 |

**Test.** `GrossHarmConfirmationTest`, and `GateRegressionTest.overwhelmingSurgeAfterThePromotionRollsBackAtMostOnePercent`. The tests that require a rollback within 5 s are unchanged.

**Cost.** The robots switch once the probe is saved, whereas the order of a rollback went out before that. The rollback follows about a second later. If the harm outlasts the switch by over 15 s,
four or more cohorts get it once more. A surge ends all other probes, and pages. `ProbeRecord` and `OffsetRecord` have new fields. A leader of an earlier release ignores them, and draws random periods.

**Remains.** A surge that ends within about 15 s (under x25, a minute) ends with the switch, as harm does. Only a return could tell them apart, and gross harm must be rolled back within seconds.
A rollout's second overwhelming surge rolls back, because harm that both builds up and outlasts a switch would otherwise pass every return.
`GrossHarmConfirmationTest.keepsAGoodModelAfterASurgeOfFiveSeconds` and `keepsAGoodModelThroughASecondOverwhelmingSurge` are the expected failures.

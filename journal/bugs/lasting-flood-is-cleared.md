# A flood that outlasted the switch was cleared without a page

**Found by** a model tester of the gate's fixes, with `koru gate evaluate`. [The confirmation of a flooding canary](flooding-shock-rolls-back-canary.md) made it more frequent.

**Symptom.** The candidate added 1,800 takeovers per robot-hour in the only canary, and they continued for an hour after each switch to the old model. The probe cleared the candidate, and the cohort flooded for as long as the stage lasted.

**Cause.** The reversal waits for 30 minutes for the old model to become quiet. Random periods then found the same flood on both models. Before, the `rate` rule had rolled back at once whenever it came before the probe.

**Fix.** In a stage of up to 150 canaries, a flood that still lasts on the old model then, and that no controls share, leaves its cohorts there and pages. That is no verdict on the model, because a local fault of hours sends the same reports.
The reversal also recognizes a flood by its events after the switch, if the probe began before it had eight.

| 30 trials at 1,000 robots | `d3df412f` | Before the fix | Fixed |
|---|---|---|---|
| The cohort kept the candidate; seed 7700001 | 16 | 29 | |
| The same; seed 7800001 | | 30 | 2 |
| Median excess incidents; seed 7800001 | | 330,000 | 16,000 |

**Test.** `FloodReversalTest.leavesACanaryOnTheOldModelAndPagesIfItsFloodOutlastsTheSwitchForHours`.

**Cost.** If a fault floods one canary of a good model for about half an hour, an operator must acknowledge it. The stages of 600 drawn good rollouts at 2,000 robots had no rollback and the same pages, with and without the fix (seed 7800001).

**Remains.** Wider stages and the watch still clear such a flood: 10 of 10 trials after the promotion, as with `d3df412f`. The same rule may suit them, but its cost on a large fleet's good rollouts has not been measured.
`FloodReversalTest.keepsAPromotedModelOffACohortWhoseFloodOutlastsTheSwitchForHours` is an expected failure.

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

**Cost.** If a fault floods one canary of a good model for about half an hour, it leaves the rollout with a page. The stage continues with the other canaries. The stages of 600 drawn good rollouts at 2,000 robots had no rollback and the same pages, with and without the fix (seed 7800001).

## Wider stages and the watch

These still cleared such a flood in release `8cbf5586`: 30 of 30 trials after the promotion. Its cohorts now stay in their probe on the old model, with a page after 30 minutes, until the flood ends.
One return then decides. After a day, or at the end of the watch, they stay on the old model. The probe saves that a flood started it, so a restart or an import no longer leaves it to random periods.

With a carry-over of 6 h, 28 of those 30 trials now end in a rollback within the watch of 12 h, and all page.

**What failed.** Giving up when the old model was not quiet soon after the flood left 7 of 30 to random periods. Excluding the cohorts after 30 minutes, as in a small stage, took a site with cumulative counters out of a good rollout (`CountingTest`).

**Test.** `FloodReversalTest.keepsAPromotedModelOffACohortWhoseFloodOutlastsTheSwitchForHours` and the two tests that follow it, and `continuesTheReversalAfterARestartOfAllControllers`.

**Cost.** The one return of a bad model lasts for seconds, but its harm outlasts that too: with a carry-over of 6 h, the cohort floods for 6 h twice. Nothing else tells it from a local fault of 6 h.
A good model's cohort stays on the old model if it has a flood in the last minutes of the watch. `ProbeRecord` has a new field, which earlier releases ignore.

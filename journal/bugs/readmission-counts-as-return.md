# A later rollout's flood rolled back its watched predecessor

**Found by** a model tester of the gate's fixes.

**Symptom.** A later model flooded a cohort, and the flood outlasted the switch by 25 s. That started a probe of the good, promoted model. After a second such flood, the promoted model was rolled back in that cohort.

**Cause.** A cohort that a later rollout releases has the promoted model for up to a second, until the watch's probe takes it back. The flood's reversal took that switch for the end of its own return,
and the events of that second for a flood that had come back with the model.

**Fix.** Before its first random period, a probe takes such a cohort back without recording a switch.

**Test.** `InterruptedConfirmationTest.judgesAFloodOnlyOnItsOwnReturnIfALaterRolloutTakesTheCohort`.

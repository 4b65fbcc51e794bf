# An import cancelled the rollback of gross harm

**Found by** a model tester of the gate's fixes, from the code.

**Symptom.** On real processes, the takeovers of a promoted model rose x16, and the gate moved the fleet to the old model to confirm that. An import then moved one robot to a new cohort. No rollback followed, and 90 s later 8 of the 15 robots ran the model again.

**Cause.** A watch that gains cohorts gets a new gate. That [inherits the detectors' scores](import-resets-watch-scores.md), but not the alarm that awaits its confirmation.

**Fix.** The leader extends the watch only after the confirmation.

**Test.** `GateInventoryTest.finishesTheConfirmationOfGrossHarmBeforeAnImportExtendsTheWatch`.

**Cost.** Cohorts that are imported during a confirmation join the watch up to a minute later.

A model reviewer suspected that a rollback of one class omits the cohorts that are imported meanwhile. It does not: every pooled scope rolls back the whole rollout, and the test checks the imported cohort.

# A later rollout's flood rolls back its watched predecessor in a probed cohort

**Found by** a model tester of the gate's fixes. `8cbf5586` has it too.

**Symptom.** An unrelated flood started a probe of a good, promoted model in one cohort. A later model then flooded that cohort, and its flood outlasted the switch by 25 s. The promoted model was rolled back there.

**Cause.** A cohort that a later rollout releases has the promoted model for up to a second, until `Probe.readmitCohorts` takes it back. `FloodReversal` takes that switch for the end of its own return,
and the events of that second for a flood that has come back with the model.

**Open.** A fix is possible: before its first random period, the probe takes the cohort back without recording a switch. That passed the gate's unit tests and one run with real processes.
It is not included, because it changes verdicts, and the gate's error rates have not been measured with it.

**Test.** `InterruptedConfirmationTest.keepsAPromotedModelAfterALaterModelsFloodInAProbedCohort` is an expected failure.

# A later rollout's floods made the watch excuse those of the promoted model

**Found by** a model tester of the core part.

**Symptom.** A later rollout flooded two cohorts of three robots and was rolled back. A third cohort then had 270 safety stops in 180 s on the promoted model, without a probe.

**Cause.** A flood of any size on any other model counted as evidence that obstructions are usual in the fleet.

**Fix.** Only a control's flood of up to three robots counts. A cohort that another rollout has taken, or that was rolled back, is no control.

**Test.** `FloodRuleTest.takesNoFloodsOfALaterRolloutForObstructions`.

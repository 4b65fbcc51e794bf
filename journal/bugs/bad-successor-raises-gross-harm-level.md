# A later rollout's harm hid gross harm of the promoted model

**Found by** a model tester of the core part, from the code.

**Symptom.** A later rollout had x10 takeovers on half of the fleet and was rolled back. A minute later, x12 on the promoted model started only an ordinary probe, whose periods return robots to the model.

**Cause.** The rule compares with the level of the last four minutes on all models, including those of other rollouts.

**Fix.** The level omits what the cohorts that another rollout has taken do on other models.

**Test.** `InterruptedConfirmationTest.rollsBackGrossHarmSoonAfterTheHarmOfALaterRollout`.

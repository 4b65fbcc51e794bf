# The recall of a baseline model sent no webhook

**Found by** a model tester of the API part.

**Symptom.** A recall stopped a robot, but no webhook fired and the decision counter stayed 0.

**Cause.** A recall saved one decision per rollout that it ended, so none for a baseline.

**Fix.** A recall that ends no rollout saves one decision with the model's digest. In the API its rollout is empty, so that earlier clients still parse it.

**Test.** `ConfirmationTest.recallThatEndsNoRolloutIsOneDecision`.

**Cost.** Needs feature level 3.

# Repeated small imports spread a baseline without the gate (open)

**Found by** a model tester of the reports part.

**Symptom.** An operator token gave one new robot a baseline, and moved the fleet to its hardware revision in ten imports of 10% each. The robots got that model without a rollout.

**Cause.** `ImportExposure.listSpreadModels` judges each import alone. Only moves into an active rollout's canaries add up.

**Fix.** None was tried. A sum must count only the moves since the cohort got the model. Otherwise a renamed site, or routine moves in a fleet with a model per task, would block later imports.

**Test.** `RolloutRulesTest.smallImportsDoNotSpreadTheBaselineOfOneRobot`, expected to fail.

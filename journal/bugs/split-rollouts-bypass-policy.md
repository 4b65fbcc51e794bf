# One rollout per site put the whole fleet in stage 1

**Found by** a model tester of the leads part.

**Symptom.** Under a policy with a first stage of 1%, an operator token started one model in four rollouts of one cohort
each. Every robot ran it without an approval.

**Cause.** The policy bounded the stated percentage of each spec, and a stage has at least one cohort.

**Fix.** `RolloutRules` sums the first stages of all active rollouts of the model, and compares them with the fleet's cohorts.
A single rollout may still have its one cohort.

**Test.** `RolloutRulesTest.firstStagesOfOneModelShareTheLimit`.

# `rollback --site` exited with 0 while a selected cohort kept the model

**Found by** a model tester of the decisions part.

**Symptom.** One cohort of the site had no fallback. The command reported "0 not reverted".

**Cause.** The CLI inferred omitted cohorts from the rollout's state, which works only without a selection.

**Fix.** The response has `omitted_cohorts`: the covered cohorts without a fallback, and selected ones to which another decision assigns the model. The CLI exits with 10 if there are any.

**Test.** `OrderControlTest.selectionOmitsCohortsWithoutAFallbackAndThoseOfAnotherDecision`, `RolloutCommandsIT.selectedCohortThatKeepsTheModelGivesAnIncompleteRevert`.

**Cost.** None.

# A swap could follow a saved pause

**Found by** a model tester of the decisions part, from the code.

**Symptom.** A step that the gate had prepared before the pause gave control cohorts the candidate after it.

**Cause.** Only advances and promotions named the revision that the gate had seen.

**Fix.** So does every step of a running rollout that gives the model to a cohort outside its stages. A refused step is prepared again in the new state.

**Test.** `GateCommandsTest`, for the rule. No test provokes the race.

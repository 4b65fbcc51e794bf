# After any recall, an operator token could not declare a first model

**Found by** a model tester of the operator's part.

**Symptom.** The baseline of a new hardware revision was refused, as if its last model had been recalled. So was the baseline after a restore.

**Cause.** The policy took any revocation in a cohort without a model for that, and every cohort revokes every recalled model.

**Fix.** A cohort is marked from its import until its first model, and the policy looks at cleared histories. Cohorts from before feature level 5 have no mark.

**Test.** `RolloutRulesTest.recallOfAnUnusedModelDoesNotLimitAFirstBaseline`.

**Cost.** A state field of feature level 5.

# Robots that moved to a new cohort lost their labels

**Found by** a model tester of the clients part, from the code.

**Symptom.** After a file without label columns renamed a site or task, the new cohort had no labels, so a rollout's `exclude` missed it.

**Cause.** Labels are stored by cohort, and only the file gave a new cohort any.

**Fix.** A cohort that gets its first robots takes their former cohorts' labels, for the keys that the file lacks. A robot that goes to another site while its cohort remains takes none, because a label such as `region` would then be wrong.

**Test.** `ImportRulesTest.newCohortKeepsTheLabelsOfItsRobotsUnlessTheyLeaveTheirSite`.

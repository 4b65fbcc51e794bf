# A refilled cohort got a promoted model that no gate watched

**Found by** a model tester of the core part, from the code.

**Symptom.** An undecided probe left a cohort on the old model. Imports then emptied and refilled it, and it copied the promoted model, although the watch no longer covered it.

**Cause.** A copy joins the watch only if it is not among the rollout's targets, and an excluded cohort stays a target.

**Fix.** Such a cohort keeps its own models while the watch lasts, as it would have if it had never been empty.

**Test.** `RefilledCohortTest`, whose row for level 5 shows the copy, and the reference model of the state machine.

**Cost.** Needs feature level 6.

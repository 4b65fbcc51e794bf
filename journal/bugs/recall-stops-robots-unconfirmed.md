# A recall stopped robots without `--confirm`

**Found by** a model tester of the decisions part.

**Symptom.** A robot ran the model as its installed one, in a cohort without a known-good model. The recall exited with 0 and stopped it.

**Cause.** The state machine counts only cohorts whose history the recall empties. Robot statuses are not replicated, so it cannot know more.

**Fix.** `RecallCheck` requires the confirmation if robots of such a cohort report the model, or if a partition has not reported for 5 s. It needs no leader.

**Test.** `ConfirmationTest`.

**Cost.** While a partition is down and some cohort has no known-good model, every recall needs `--confirm`. A robot that has never connected, or whose import a cut-off controller lacks, is not counted.

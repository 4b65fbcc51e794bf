# After a restore, a site could not resume its promoted model

**Found by** a model tester of the operator's part.

**Symptom.** A later rollout of that model had been rolled back at another site. Every baseline of it was refused, and so was a rollout to the first site.

**Cause.** The baseline judged a model by its latest rollout alone.

**Fix.** It is still accepted for the cohorts whose cleared history has it, and for the members of an interrupted rollout of it.

**Test.** `ClearedHistoriesTest.rollbackInOtherCohortsDoesNotBlockTheBaseline`.

**Cost.** A log rule of feature level 5.

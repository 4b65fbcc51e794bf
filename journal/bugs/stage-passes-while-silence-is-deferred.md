# A stage passed while the silence of its canaries was deferred

**Found by** a model reviewer, from the code.

**Symptom.** A canary stopped within 20 s of a node's failure. For the next 30 s nothing held its stage.

**Cause.** Robots whose silence is deferred are offline, and the gate cannot tell that from an orderly stop.

**Fix.** A partition publishes their number for each cohort. A canary with more of them than reporting robots holds the stage as `cohort_lost`.

**Test.** `RestartedHoldsTest.holdsForACanaryThatWentSilentDuringAFailureOfANode`.

**Cost.** After a node's failure, a stage waits until its canaries have reconnected or count as silent. It needs feature level 4, as the deferral does.

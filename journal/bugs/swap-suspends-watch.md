# A later rollout's swap suspended the watch of the promoted model

**Found by** a model tester of the core part.

**Symptom.** While the next rollout swapped, the robots on the promoted model had 1,812 safety stops in 150 s, without a probe, page or rollback.

**Cause.** The watch omitted every cohort with an arm in an active rollout, including the old arm, which runs the promoted model. A swap gives every cohort an arm.

**Fix.** It omits only the cohorts to which that rollout assigns its model at present.

**Test.** `GateStepControlTest.watchCoversTheOldArmOfASuccessorFromTheSixthLevel`.

**Cost.** The log's rules use the same set, so this needs feature level 6. A cohort of the watch's probe that a swap takes and returns has the promoted model for about a second, until the probe takes it back.

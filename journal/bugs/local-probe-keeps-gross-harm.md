# Other probes kept cohorts on the candidate during a confirmation of gross harm

**Found by** a model tester of the core part, from the code.

**Symptom.** Takeovers rose x12 at every site while one site was in a probe. The fleet moved to the old model, except for that probe's candidate arm.

**Cause.** A cohort is in one probe at most, and the fleet's took only the free ones.

**Fix.** Every other probe of incidents that has drawn a period, or has left cohorts untouched, moves its cohorts to the old model and draws again after the minute. Merging the probes, as an overwhelming rise does, would lose their evidence in every unrelated surge.

**Test.** `InterruptedConfirmationTest.takesTheCandidateArmOfALocalProbeOffGrossHarm`.

**Cost.** Those probes lose one period, and their untouched cohorts.
A fixed-period probe that began under a minute ago can still draw its first period meanwhile. Since [withdraw-first](../withdraw-first.md), large rises have
no such probe from feature level 7, and `InterruptedConfirmationTest.drawsNoFirstPeriodOfALocalProbeDuringAConfirmationOfGrossHarm` passes.

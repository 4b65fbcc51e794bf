# A watch that ended during a confirmation returned the robots to a harmful model

**Found by** a model tester of the core part, from the code.

**Symptom.** Takeovers rose x15 in the last 20 s of a watch. The probe that should have confirmed it ended undecided, and the fleet returned to the model. So did a cohort whose flood had started a probe in the last 30 s.

**Cause.** The end of the watch ended every probe. Neither the confirmation of gross harm nor a flood's reversal has a period whose test could point to the candidate.

**Fix.** The watch lasts until the confirmation's verdict. A flood's cohorts stay on the old model from the start of its probe.

**Test.** `InterruptedConfirmationTest.rollsBackGrossHarmThatBeginsJustBeforeTheEndOfTheWatch` and `leavesAFloodingCohortOnTheOldModelAtTheEndOfTheWatch`.

**Cost.** A watch can last a minute longer.

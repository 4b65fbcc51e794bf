# A watch that ended during a holiday left the fleet on the old model

**Found by** a model tester, with `koru gate evaluate`. No release has the bug.

**Symptom.** A fleet that works around the clock was shut down 38 hours before its watch ended. A good model was taken from every robot in 4 of 4 trials, and in none with release `2b70d7d2`.

**Cause.** A probe of a fleet that has been silent for a day leaves it on the old model when the watch ends. The probes that `ShutdownRule` starts inherited that rule.

**Fix.** The probe's record says whether stops started it. If no robot has returned, such a probe ends undecided and assigns the candidate again.

**Test.** `StopRulesTest.keepsTheCandidateIfTheWatchEndsDuringAShutdownButNotDuringASilence`.

**Cost.** A model that shuts its robots down stays if nobody starts one of them between the page and the end of the watch.

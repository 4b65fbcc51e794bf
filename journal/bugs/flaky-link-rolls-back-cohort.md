# One robot with a failing link rolled its cohort back

**Found by** a model tester of the gate part, in virtual time.

**Symptom.** With 60 robots in 30 cohorts, a tenth of them faulty, the silence rule rolled back a good model in 5 of 40 trials.

**Cause.** All five were cohorts of one robot. Three silences of over 90 s in a row were taken for a link that fails after each lease expiry.

**Fix.** A loss of one robot that has been interrupted only starts a probe.

**Test.** `AvailabilityRulesTest.onlyProbesACohortWhoseOneRobotKeepsLosingItsLink`.

**Cost.** A canary of one robot whose model cuts its link is reverted by a probe, and rolled back later.

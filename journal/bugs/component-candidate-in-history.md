# One component's bad candidate entered the history of the others

Found by a model, with 19 real agents and three overlapping rollouts.

**Symptom.** A rollout of `navigation` was planned three seconds after a bad candidate of `grasping` had started. Its plan had a limit on takeovers, which the fleet
otherwise never reported, so it held in stage 1 for lack of events. A rollout that had been planned earlier was promoted.

**Cause.** The history is the counts on the known-good model of `main`, whatever the other components run.

**Fix.** A cohort records no history while another component has a candidate there, and for a minute afterwards.

**Test.** `ComponentCountersTest.historyOmitsTheEventsOfAnotherComponentsCandidate`.

# Open probes and the switch limit kept robots on a harmful model

**Found by** an analysis of the trials with the most excess incidents.

**Symptom.** Ten times the takeovers went on for 40 minutes or more, with 362 to 5,760 excess incidents in a fleet of 432 robots.

**Cause.** The detectors ignored every cohort in a probe, also in one of another metric. Long washouts, samples, accepted levels and the switch limit each left
further cohorts on the candidate, whatever their events.

**Fix.** The posterior odds read every cohort that runs the candidate. From log odds of 12, an anomaly takes its cohorts from any probe that does not test it,
ends a wait for harm that builds up, and ignores the switch limit. Returns end at their first events.

**Test.** `UnhiddenHarmTest` puts seven kinds of state before harm in a site and in the fleet, and allows 250 excess incidents. All 14 cases failed before.

**Cost.** A cohort can exceed its switch limit by withdrawals. Until feature level 7 is committed, a probe still runs fixed periods.

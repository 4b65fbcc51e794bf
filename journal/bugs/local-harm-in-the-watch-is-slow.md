# After the promotion, harm at one site or cohort takes minutes to hours to roll back

**Found by** the project's own measurements.

**Symptom.** At `f741acb2`, ten times the takeovers at one site were cut after 114 s and rolled back after 16 minutes. In one cohort that took 9 minutes and 2.2 hours.

**Not fixed.** A cohort of 12 robots with one takeover per robot-hour has one every 30 s at x10. A good model has one in a tenth of such intervals. No rule can act within 30 s.
A site of 130 robots has ten in that time, but so it has in a large shock, and the watch has no controls. Only a probe tells the two apart. A pair of its cohorts gives at most one bit per period, a lone cohort about as much, and a large fleet's error budget needs up to 19.

**Test.** `GateKnownIssuesTest.tenfoldHarmInOneCohortIsRevertedWithinThirtySeconds` shows the same bound in a stage.

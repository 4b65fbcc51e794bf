# Two restarts of the agents hid harm for over an hour

**Found by** a model tester, with `koru gate evaluate`. No release has the bug.

**Symptom.** All 1,000 agents restarted in order twice, 30 minutes apart, which starts a probe of the fleet. Takeovers then rose x15. At one site, half of its exposure ended after a median of 33 minutes, against 67 s with release `2b70d7d2`.
In the whole fleet, 5 of 10 trials took over an hour to roll back.

**Cause.** The detectors ignored probed cohorts, and a probe of stops tests only `silence`, in periods as long as the time between the stops.

**Fix.** The detectors keep the other incident metrics of those cohorts, and their suspicions take cohorts from that probe. The site's median is now 194 s, and the slowest rollback of the fleet takes 230 s.

**Test.** `StopRulesTest.probesARiseOfTakeoversDuringAProbeOfStops`.

**Remains.** Half of the cohorts run the old model during the probe, so a rise takes longer to show than without it.

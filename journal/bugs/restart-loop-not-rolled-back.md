# Canaries that kept restarting were not rolled back

**Found by** a model tester, with 12 real robots at three sites.

**Symptom.** Each canary's agent and control process were killed together after 65 to 90 s on the candidate. After nine minutes the rollout was still in a probe. Release `2b70d7d2` repeats it on real processes, and in 20 of 20 simulated trials.

**Cause.** An agent that dies with its control process cannot report a crash. Its restart counted as a silence, like a lost link, so only a probe could decide, and three cohorts give a probe one bit per period.

**Fix.** Partitions publish each cohort's latest stops, and how many robots stopped again soon after their return. `StopLoopRule` rolls back if most robots of a scope restart twice within 30 minutes of their switch while the controls do not. Other loops start a probe.

**Test.** `StopRulesTest` and `GateRegressionTest.restartLoopIsNearlyAlwaysRolledBackWithinNineMinutes`.

**Cost.** A partition keeps each robot's last stop in memory. Snapshots omit it, so it needs no feature level, and a restored replica needs two further stops.

**Remains.** With restarts at random times, about 9 of 100 simulated trials take longer than nine minutes. In most of them a probe had taken the canaries off the candidate before their second restart.
Seeds 1 to 100 now have 3 such trials. `GateKnownIssuesTest.restartLoopIsRolledBackWithinNineMinutes` is the expected failure.

**Rejected.** Counting a repeated restart as a crash: two power cuts at a site would roll back a promoted model there.

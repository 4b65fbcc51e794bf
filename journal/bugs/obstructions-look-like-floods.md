# Obstructions in cohorts of two or three held good rollouts

**Found by** a model tester of the gate's fixes.

**Symptom.** With three robots per cohort and five blocked aisles a day, 36 of 40 good rollouts had a stage without a verdict after two days.

**Cause.** An obstruction reaches every robot of such a cohort, so it counted as a flood. Each probe then took the cohort out of the stage's comparison for hours.

**Fix.** Once two cohorts have flooded on the old model, a flood of up to three robots counts only if it has over 42 events per robot and minute, or lasts 15 minutes.

**Test.** `FloodRuleTest.ignoresObstructionsOfSmallCohortsThatTheControlsHaveToo`.

**Cost.** In such a fleet, a slow flood in a small cohort is cut after 15 minutes, unless a detector finds it first. Other fleets are not affected.

| 40 trials each; `2b70d7d2`, then the fix | Held | Switches per robot |
|---|---|---|
| Blocked aisles, cohorts of three | 36; 29 | 32; 19 |
| Long bursts, cohorts of two | 4; 2 | 33; 14 |

**What failed.** Omitting only the probes let such floods add up to a pooled `gross_harm` alarm, in 4 of 40 trials. A limit of 24 events a minute, tested every 10 s, was exceeded by chance in most obstructions.

**Remains.** The first row still has 50 probes per trial, and `7ed38c35` held only 11 of 40 on other seeds. Counting three robots instead of the flooding ones changed nothing.
`GateKnownIssuesTest.obstructionsInCohortsOfThreeHoldNoStageForTwoDays` is the expected failure.

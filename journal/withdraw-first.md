# Withdraw first, then prove with periods that end on events

The gate of `9eedafde` waited for strong evidence before a probe, and then gave a third to a half of the suspected cohorts the candidate for fixed periods.
A withdrawal is cheap and reversible, so it now needs only moderate posterior odds. Only the rollback needs a proof, and its returns end at their first events.
[The gate](../docs/gate.md#detectors-and-probes) describes the result.

## Result

`drawn/harm` at 2,000 robots, seed 20261, which was not used for tuning: 200 paired trials, four per fleet. Times are medians.

| | `9eedafde` | Withdraw-first | Ratio |
|---|---|---|---|
| Excess incidents, median | 101 | 56 | 0.55 |
| Mean | 139 | 70 | 0.50 |
| 90th percentile | 262 | 120 | 0.46 |
| Exposure cut | 886 s | 356 s | 0.40 |
| Rollback | 10,128 s | 9,777 s | 0.97 |
| Escapes | 3 | 2 | |

The aim was 0.45 for the excess. Trials that a direct rule decides gain little, and they are over a quarter of all. A rollback of the fleet or of one cohort comes later than before.
A trial needs 1.2 to 2 times the CPU time.

With the same seed and size:

| Scenario | Trials | Figure | `9eedafde` | Withdraw-first |
|---|---|---|---|---|
| `harm-interference` | 24 | Median and mean excess | 333, 786 | 156, 177 |
| `harm-several-metrics` | 24 | | 240, 599 | 86, 102 |
| `harm-metric-shocks` | 24 | | 96, 134 | 57, 76 |
| `harm-slow-switches` | 24 | | 97, 124 | 54, 81 |
| `good-life`, 6 h watch | 40 | False rollbacks | 0 | 0 |
| | | Switches per robot | 4.9 | 5.2 |
| | | Time on the old model | 1.0% | 1.5% |

Forty trials bound the false rollbacks only to 7%, so the bound of 1% rests on the exact test and has yet to be measured.

## What each change gave

Seed 101, 96 to 128 trials. Medians vary by about 4 between variants by chance, so only the first two rows are clear.

| Change | Median and mean excess |
|---|---|
| `9eedafde` | 116, 162 |
| Posterior odds, whole-scope withdrawal and stopped periods together | 52, 83 |
| Accepted levels end with their rise, and a fix of the controls' filter | 46, 54 |
| Waiting up to 15 s for the direct rules, which keeps their rollbacks within 30 s | 47, 55 before; 53, 64 after |
| Threshold of the log odds from 0 to -1.5 | 57, 85 before; 49, 67 after |
| Largest probability of a return from 0.2 to 0.33 | 56, 86 before; 59, 74 after, and a third less time to the rollback. It is now 0.25 |
| A least probability of 1/12 (seed 20261), which `GateRegressionTest` needs for a proof within 10 minutes | 53, 64 before; 56, 70 after |

## What failed

- **A change point test against the rate at the draw.** In periods of four hours, shocks and shifts stopped nearly every cohort on both models, so no leak was proven.
  It now uses the site's current level, and a stop before the expected age needs a higher score and pays less. In two trials each of `slow-leak`, `task-leak` and `half-day-leak`,
  all were then rolled back, with 0.2 to 0.6 times the excess, and up to 1.8 times later.
- **A site's level from its other metrics alone.** Two baselines that were too high halved it, and the third metric was withdrawn again and again. A level below 1 now needs the metric itself too.
- **A test of 4-minute windows for single cohorts.** It found mostly errors of the baseline, and was removed.

## Open

- Mild harm with a helpful restart (`helpful-restart`) had 1.2 times the excess and a three times later cut, in four trials.
- A doubled rate at a fleet's only site was rolled back within a day in 16 to 20 of 20 trials, depending on the variant.
- Silence, crashes and mild rises keep the fixed periods, and the reversals remain, so the gate has grown by 3,400 lines.
- Until feature level 7 is committed, no probe waits for harm that outlasts a switch.
- The odds are not saved, so a restart of all controllers resets them.

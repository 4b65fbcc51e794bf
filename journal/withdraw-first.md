# Withdraw first, then prove with periods that end on events

The gate of `9eedafde` waited for strong evidence before a probe, and then gave a third to a half of the suspected cohorts the candidate for fixed periods.
A withdrawal is cheap and reversible, so it now needs only moderate posterior odds. Only the rollback needs a proof, and its returns end at their first events.
[The gate](../docs/gate.md#detectors-and-probes) describes the result.

## Result

These are the figures of the first version. The [second](#second-version) is the current one.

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

## Second version

The first version was taken out again, because it withdrew whole fleets for five or six chance events. Its threshold was the same for a cohort and for 2,000 robots,
and the prior at a stage's start was so high that about every third start withdrew something. The threshold now grows with the logarithm of the scope's event rate: a busy scope has
more runs by chance, and each further nat takes it only seconds. A threshold by the scope's share of the fleet failed. With lower priors, it raised the median cut from 0.56 to 0.96 of `9eedafde`'s.

`drawn/harm` at 2,000 robots, seed 47000001, commit `b49c5861`. Of 600 planned trials, the first 349 ran.

| | `9eedafde` | Now | Ratio | Aim |
|---|---|---|---|---|
| Excess incidents, median | 104 | 52 | 0.50 | 0.45 |
| Mean | 158 | 66 | 0.42 | 0.45 |
| 90th percentile | 361 | 109 | 0.30 | |
| Exposure cut, median | 1,019 s | 484 s | 0.47 | 0.5 |
| Rollback, median | 8,461 s | 8,810 s | 1.04 | 1 |
| Escapes | 1 | 1 | | |

On `80b432bc`, 468 good lives with a 6 h watch (seed 47000001) had no false rollback, which bounds the rate to 0.64% with 95% confidence.
In 16 good weeks of the tuning seed, shortly before `e7610a2e`, robots switched 30.4 times against 27.6, and ran the old model for 2.8% of the time against 2.3%.
Probes of mild rises and of dense metrics, which have not changed, cause over half of those switches and most of that time.

On real processes, `probe-site.yaml` (seed 4701, before `b49c5861`) cut a tenfold site after 69 s and rolled it back after 774 s, with the leader killed during the proof.

### What each change gave

Seed 101. Each row includes those above it, except the last. The geometric mean varies by about 2 by chance, so no single step is clear.

| Change | Trials | Median, geometric mean | Rollback time against `9eedafde` |
|---|---|---|---|
| First version | 96 | 54, 58.6 | 0.67 |
| Threshold by the event rate | 96 | 62, 62.8 | 0.87 |
| Rarer returns in busy cohorts, a bounded loss per period, and higher levels after a rollback | 128 | 51, 57.6 | 1.19 |
| Weights by site, half of the budget for the first two probes, and likelier returns when one is overdue | 128 | 57, 56.2 | 0.92 |
| No draws while enough returns are open | 128 | 55, 56.1 | 0.94 |
| An additive hypothesis, and no clear without quiet returns | 128 | 55, 55.1 | 1.00 |
| Event limits by evidence per excess event, and windows for single cohorts | 224 | 53, 54.2 | 0.93 |
| Instead of the last three: returns a third as often | 128 | 53, 55.5 | 1.17 |

A median trial has 12 excess incidents before its first probe and 22 in its last. The proof is near its limit of 8.5 nats at about 0.45 per event, plus washouts.
The rest comes from second proofs, after a verdict on a part of the harmed scope or a false clear.

### What failed

- **A tolerated level of 1.25 in the shock filter.** It found harm in a site's most frequent metric, but good models had 107 site probes a week instead of 41. The other metrics now refute a shock instead.
- **A hypothesis of x2.4 for pooled scopes.** It blurred the onset, so probes took away the data of the gross harm rule.
- **Overdue returns with a probability of up to 0.9.** Such a coin carries almost no information, and quiet cohorts escaped.

### Cost at 60,000 cohorts

With tenfold harm at 500 of 10,000 sites, a tick grew from 0.14 to 1.1 s of CPU time within a minute, because each anomaly read the event logs for every open probe. It now asks only the probes that have its cohorts.
The tick that decided harm in the whole fleet took 1.4 s, mostly in the gross harm rule, which repeated its test for every class, and in the evidence. It now skips the classes, and looks pause after a significant one. Neither was measured again.

## Open

- Mild harm with a helpful restart (`helpful-restart`) had 1.2 times the excess and a three times later cut, in four trials of the first version.
- Silence, crashes and mild rises keep the fixed periods, which level 6 needs too, and the reversals remain.
- Until feature level 7 is committed, no probe waits for harm that outlasts a switch.
- Only the odds of open probes and deferred anomalies are saved, so a restart of all controllers resets the others.
- Fleets of 42,000 robots, and false rollbacks over 7 days, have not been measured.

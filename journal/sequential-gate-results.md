# Results of the sequential gate

These are the tables of the gate that release 1197fe1 has, measured at commit `9a3e4a1` on 42,000 simulated robots in an
even fleet. They met their targets, and hid the faults that [the drawn benchmark](drawn-benchmark.md) shows. A *rate* is events per
robot-hour, and is 1 unless stated. Scenario names and commands are those of that release.

| Measure | Target | Measured |
|---|---|---|
| False rollbacks per good rollout, 95% upper bound | 1% | 0.39% |
| The same for the worst harsher model from `short-history` to `cohort-shocks-rate-6` | 1% | 0.77% |
| Fleet x10, median / p95 | 14 s / 25 s | 5 s / 13 s |
| Fleet x3, median | 95 s | 48 s |
| One task x10, median | 60 s | 27 s |
| One small cohort x10, median | 10 min | 8.7 min |
| Good model, start to 100%, median | 90 min | 62 min |
| Fleet x1.5 passes stage 1 | 1% | 0 of 1,000 |
| Delay of the best peer at 1% over the gate's | 2 | 2.26 |

## False rollbacks

A good model, with stage 1 held for 4 h (24 h at rate 0.1, 1 h at rate 6), then the other stages and the soak at the gate's
pace. Any alarm counts, also one that rolls back a single cohort. *Held* trials spent 24 h in a later stage, or had not passed
stage 1 at the end of its hold. The bounds ignore that 250 trials share a history, and that more than three alarms in the first
1,000 trials call for 2,000 more. Those further trials were not run for `takeover-faults`, `task-shift`.

| `scenarios/gate/good/` | Rate | Stages | False rollbacks | 95% upper bound | Held |
|---|---|---|---|---|---|
| `standard` | 1 | All | 3 of 2,000 | 0.39% | 0 |
| `rate-0.1` | 0.1 | All | 1 of 1,000 | 0.47% | 0 |
| `rate-6` | 6 | All | 2 of 1,000 | 0.63% | 0 |
| `short-history` | 0.1 | All | 2 of 1,000 | 0.63% | 199 |
| `fleet-surge` | 1 | All | 0 of 1,000 | 0.30% | 0 |
| `long-stage` | 1 | 1, for 72 h | 10 of 3,000 | 0.56% |  |
| `faulty-robots-x10` | 1 | All | 0 of 1,000 | 0.30% | 0 |
| `cohort-drift-x2` | 1 | All | 3 of 1,000 | 0.77% | 48 |
| `class-drift-x2` | 1 | All | 2 of 1,000 | 0.63% | 0 |
| `frequent-aisles` | 0.1 | All | 1 of 1,000 | 0.47% | 2 |
| `wide-aisles` | 0.1 | All | 1 of 1,000 | 0.47% | 18 |
| `cohort-shocks` | 1 | All | 13 of 3,000 | 0.69% | 0 |
| `cohort-shocks-rate-6` | 6 | All | 2 of 1,000 | 0.63% | 0 |
| `imported-history` | 1 | All | 1 of 1,000 | 0.47% | 1 |
| `no-nuisance` | 1 | All | 0 of 1,000 | 0.30% | 0 |
| `takeover-shocks` | 1 | All | 8 of 3,000 | 0.48% | 0 |
| `takeover-faults` | 1 | All | 4 of 1,000 | 0.91% | 0 |
| `surge-at-start` | 1 | 1, for 30 min | 2 of 1,000 | 0.63% |  |
| `shift-change` | 1 | 1, for 30 min | 1 of 1,000 | 0.47% |  |
| `takeover-rise` | 1 | 1, for 30 min | 2 of 1,000 | 0.63% |  |
| `takeover-surge` | 1 | 1, for 30 min | 2 of 1,000 | 0.63% |  |
| `regional-shock` | 1 | 1, for 30 min | 1 of 1,000 | 0.47% |  |
| `regional-night` | 1 | 1, for 1 h | 16 of 3,000 | 0.81% |  |
| `task-shift` | 1 | 1, for 1 h | 4 of 1,000 | 0.91% |  |
| `fifty-robots` | 1 | All | 1 of 1,000 | 0.47% | 999 |
| `fifty-robots-wide-limits` | 1 | All | 2 of 1,000 | 0.63% | 0 |

- With one day of history, high cohort drift or three cohorts, the gate often cannot show that a model is within the default limits. The plan names wider ones, which `fifty-robots-wide-limits` uses.
- Not measured: `takeover-aisles`, `all-sites`, `all-stages-held` and `scenarios/gate/million-robots.yaml`. Most rows simulate the sites without a canary only around the start of stage 1.

## Detection delay

Onset of harm to alarm, median / p95, for takeovers that rise in stage 1 (`scenarios/gate/delay/`). The stage is held for 24 h divided
by the rate. At rate 0.1 a site has too few events for the site pool.

| Scope | Effect | From the start, 300 trials | After 1 h, 60 trials | Rate 0.1, 100 trials | Rate 6, 100 trials |
|---|---|---|---|---|---|
| Fleet | x10 | 5 s / 13 s | 14 s / 24 s | 66 s / 152 s | 1 s / 3 s |
| Fleet | x3 | 48 s / 116 s | 110 s / 211 s | 11.2 min / 26 min | 10 s / 23 s |
| Fleet | x2 | 165 s / 6.4 min | 6.0 min / 10.4 min | 32 min / 78 min | 33 s / 82 s |
| One task | x10 | 27 s / 69 s | 66 s / 139 s | 6.7 min / 16.2 min | 5 s / 13 s |
| One task | x3 | 284 s / 11.6 min | 11.1 min / 27 min | 67 min / 2.7 h | 62 s / 140 s |
| One task | x2 | 16.4 min / 45 min | 33 min / 83 min | 4.5 h / 13.2 h | 222 s / 10.8 min |
| Cohort of 8 to 15 | x10 | 8.7 min / 23 min | 8.8 min / 58 min | 81 min / 4.4 h | 141 s / 5.7 min |
| Cohort of 8 to 15 | x3 | 98 min / 5.3 h | 71 min / 5.3 h | 14.9 h / 82.9 h | 21 min / 50 min |
| Cohort of 8 to 15 | x2 | 8.6 h / 76% found | 6.8 h / 75% found | 43% found | 86 min / 76% found |

Other kinds of harm, 200 trials each:

| `scenarios/gate/harm/` | Median / p95 | Passed stage 1 |
|---|---|---|
| `crash-cohort` | 60 s / 150 s | 0 |
| `crash-hardware` | 7 s / 11 s | 0 |
| `final-stage-x10`, during the soak at 100%, checked every 30 s | 30 s / 30 s |  |
| `fleet-x1.25`, which is below the limit of stage 1 | 95 min / 51% found | 98 |
| `fleet-x1.5`, 1,000 trials | 11.9 min / 36 min | 0 |
| `freeze-cohort` | 10.5 min / 10.5 min | 0 |
| `freeze-fleet-slow` | 36 s / 53 s | 0 |
| `freeze-fleet` | 11 s / 11 s | 0 |
| `freeze-task` | 60 s / 60 s | 0 |
| `late-fleet-x10`, after 24 healthy hours | 21 s / 38 s |  |
| `late-fleet-x3` | 177 s / 5.4 min |  |
| `link-cut` | 52 s / 94 s | 0 |
| `pick-failure-x3` | 99 s / 213 s | 0 |
| `task-x3-others-improve` | 279 s / 12.8 min | 0 |
| `tenth-of-robots-x20`, which resembles faulty hardware | 86 s / 7.0 min | 2 |

One small cohort cannot be certified. In `scenarios/cohort-regression.yaml`, where stages advance, **6 of 1,000 trials
promoted the model** although one cohort had ten times the takeovers. Two rolled back the whole rollout instead of that cohort.
A silent cohort passes stage 1 if its whole site is unreachable from the start.

## Plan estimates

Medians of nine plans for the standard fleet. In 200 trials of `scenarios/good-release.yaml`, a good model reaches 100% after a median of 62 min (p95 101 min). At rate 0.1 it takes 9.5 h (100 trials). At rate 6 it takes 12.0 min (100 trials).

| | `koru rollout plan` | Trials |
|---|---|---|
| False rollback rate | 0.39% | 0.15% |
| Stages 1, 2 and 3 | 36, 16 and 9 min | 38, 14 and 8.5 min |
| Fleet x10, x3, x2 | 5, 52, 172 s | 5, 48, 165 s |
| Task x10, x3, x2 | 28, 303, 1082 s | 27, 284, 983 s |
| Cohort x10, x3, x2 (the plan's median canary; a small one in trials) | 403, 4164, 25227 s | 521, 5889, 31071 s |

## Tuned peers

The peers are this project's own versions of three published rules, not the products: interval thresholds (Flagger, Argo
Rollouts), the Mann-Whitney judge (Kayenta) and a mixture sequential probability ratio test (SPRT). They get the gate's
canaries, the events of the canaries' sites, per-cohort baselines and a choice of debouncing. `koru gate compare` combines up to six rules per peer, over
pooling, reference, step, window and margin, for five false rollback rates. The table has the tunings nearest to 1%, and the SPRT's fastest.
`--onset 0s,1h` also tunes them for later harm.

Median delays in seconds with harm from the start, on 300 new trials per cell. A dash is a miss, which the geometric mean counts
as 24 h. Good trials hold stage 1 for 24 h. The peers' rows are from commit `e92de3c`, with the same seeds as the gate's.

| | False rollbacks | Fleet x10, x3, x2 | Task x10, x3, x2 | Cohort x10, x3, x2 | Geometric mean | Ratio |
|---|---|---|---|---|---|---|
| Koru | 10 of 3,000, in 72 h | 5, 48, 165 | 27, 284, 983 | 521, 5889, 31071 | 312 | |
| Interval thresholds | 25 of 2,000 | 11, 74, 152 | 74, 1800, 7550 | 12600, -, - | 1314 | 4.21 |
| Mann-Whitney judge | 19 of 2,000 | 15, 80, 240 | 70, 750, 2100 | 3000, -, - | 963 | 3.08 |
| Mixture SPRT | 20 of 2,000 | 5, 35, 130 | 25, 490, 5535 | 3715, -, - | 705 | 2.26 |
| Mixture SPRT | 35 of 2,000 | 4, 32, 126 | 22, 380, 4485 | 3450, -, - | 630 | 2.02 |

The gate's lead comes from single tasks and cohorts; on fleet-wide harm the SPRT is up to 1.4 times as fast at 1%. Tuning is noisy: with another
seed, the SPRT's mean at 1% was about 640 s, a ratio of 2.05.

False rollbacks in 300 trials of a sudden change on both arms, at commit `e92de3c`, with the first three tunings above:

| | `surge-at-start` | `shift-change` | `regional-shock` | `task-shift` |
|---|---|---|---|---|
| Koru | 0 | 1 | 1 | 1 |
| Interval thresholds | 300 | 37 | 84 | 19 |
| Mann-Whitney judge | 0 | 1 | 3 | 75 |
| Mixture SPRT | 299 | 10 | 48 | 26 |

## Live runs

`scenarios/gate/live-comparison.yaml` runs both ways. In 12 live runs on saturated cores, `onset_to_revert` had a median of 59 s
(32 to 113 s). In 300 trials, the alarm came after a median of 55 s (p95 137 s).

A live simulation starts its monitor just before the rollout, so the site pool is not used until sites have about 20 events. Its delays correspond to
`--set evaluation.warm_up=0s --set evaluation.all_sites_margin=0s`.

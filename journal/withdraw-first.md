# Withdraw first, then prove with periods that end on events

The gate of `9eedafde` waited for strong evidence before a probe, and then gave a third to a half of the suspected cohorts the candidate for fixed periods.
A withdrawal is cheap and reversible, so it now needs only moderate posterior odds. Only the rollback needs a proof, and its returns end at their first events.
[The gate](../docs/gate.md#detectors-and-probes) describes the result.

## Result

These are the figures of the first version. The [fourth](#fourth-version) is the current one.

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

## Third version

The second version missed the median excess, the rollback time and the cost of a good week, and it kept a wide rise on both models on the old model for two hours.
All figures here are from tuning seeds, at 2,000 robots. [The results of that time](earlier-gate-results.md#comparison-with-9eedafde) have those on the fixed seeds. At 42,000 robots, for which nothing was tuned, they miss the median excess, the time to the last revert and the escapes.

**Wald's bounds and the bets on x5 (`2aa38e25`, `eea21b5c` and `8dda63d2`) were taken out again.** They met the aims at 2,000 robots, but slowed proofs at busy sites.
For twelvefold harm at one site of 40 robots (`GateRunnerTest`, 12 seeds), the proof took 402 to 1,527 s with them, and over that test's 20 minutes in four. Without them it took 600 to 1,186 s.
No single constant restored that: neither the target event rate, the least or largest probability, the longest interval nor the urgent ratio. The figures of the manual on fixed seeds were measured with the first two commits.

### The holdout

A rise that continues on the old model is a surge, or harm that outlasts a switch. Only time on the old model tells them apart, but a sample suffices for that.
A wide scope now returns after six minutes with its level accepted, except for a third. If the rise ends in that third, the accepted level ends, the detector finds the rise on the
candidate, and the same probe continues with a proof. `carry-over` and `long-carry-over` had 0.4 to 0.8 times the excess of `9eedafde`.

### What each change gave

Changes were measured in groups, because a run of 168 trials takes two minutes and its geometric mean has a standard error of about 3%. Each row is relative to the one above it with the same seed.

| Change | Seed, trials | Median excess | Geometric mean | Median rollback |
|---|---|---|---|---|
| Second version with the holdout | 101, 168 | 52.2 | 55.3 | 8,031 s |
| 40% of a tier's budget for its first proof; one bet instead of two; no spared cohorts just after a stage's start | 101, 168 | 49.3 | 52.8 | 7,411 s |
| Rarer returns, 96 cohorts, a wait of 10 minutes, higher levels after a rollback (`dd8fb6e7`) | 101, 168 | 48.5 | 50.4 | 7,718 s |
| The same commit | 103, 336 | 51.0 | 53.3 | 9,004 s |
| Wald's bounds instead of an event limit, and rarer returns again | 103, 336 | 50.3 | 52.9 | 8,852 s |
| First bets on x5 instead of the detector's estimate | 103, 336 | 50.0 | 51.5 | 7,313 s |

The largest probability of a return then went from 0.25 to 0.22, unmeasured, to trade that time for excess.
A Monte Carlo model of one cohort predicted 8 to 12% fewer events per proof from Wald's bounds. The trials showed 1%, and I do not know why.
A trial with an excess of 35 to 70 has 15 before its first probe, 31 until its first rollback and 2 afterwards. So second proofs matter less than the second version assumed.

| Good weeks, seed 101, 14 trials | Switches per robot | Old-model time |
|---|---|---|
| `9eedafde` | 27.5 | 1.57% |
| Second version | 27.9 | 1.77% |
| With the holdout | 27.7 | 2.00% |
| Mild rises without a withdrawal, and the second row above | 25.6 | 2.21% |
| Mild rises with a third on the old model and an accepted level; x2 as a continued rise | 24.0 | 1.92% |

A few probes of many hours dominate the old-model time, so these samples cannot rank it. Mild rises have a quarter of it, and fleet probes of x2 from the windows a sixth.
Both ran on long after their exact tests had lost their wealth, so they now clear then. That was not measured.

### Rules that the one experiment does not match

The aim was to delete 2,600 lines. Each rule was switched off, and its tests or scenarios were run. All stay.

| Rule off | Lines | Effect |
|---|---|---|
| The three reversals | 1,100 | 21 of 26 tests fail. A canary's flood of x300 runs for 51 to 56 s instead of at most 30. Floods that build up or outlast a switch are not rolled back within the tests' 2 to 4 h |
| `CanaryDetector`, with a lower threshold of the odds | 200 | A tenfold canary leaves after 9 to 18 events instead of under 7 |
| `SiteRule` | 190 | `site-regression`, 24 trials: an excess of 73 instead of 61, as in `9eedafde`. Its rollback misses the test's 10 minutes. This is the nearest match |
| The rate rule in a probe's first 45 s | 70 | `fleet-x10-late-reports`, 24 trials: the rollback takes 492 s instead of 69 |
| The alarms of `CohortRule` | 150 | With probes off, one harmed canary is not rolled back in 6 minutes, nor a saturated one in 5 s |

A reversal decides with one return, on a model of the noise. A coin with probability p gives at most 1/p per return, so an exact test needs at least two or three.
The floods' ablation used today's parameters. Shorter, rarer flood periods would come closer, and were not tried.
`FixedPeriodProbe` remains for silence, crashes, mild rises and level 6. Deleting these rules means accepting slower verdicts, which is a decision about the product.

### Other scenarios

Seed 105, four trials each, against `9eedafde`: 60 scenarios of `field-harm/`, `watch/`, `dense/` and `regressions/`. None had more escapes or a false rollback.
Most with incidents had 0.2 to 0.8 times the excess. These were worse; each cell has `9eedafde` first:

| Scenario | Median excess | Median rollback |
|---|---|---|
| `slow-leak` | 384, 1,277 | 6.5, 10 h |
| `site-flood` | 100, 189 | 71, 73 min |
| `watch/fleet-x10` | 50, 91 | 17, 289 s |
| `idle-nights` | 91, 145 | 30, 33 h |
| `frequent-failures` | 8,172, 4,424 | 8, 75 min |
| `late-cohort` | 62, 28 | 1.3, 4.3 h |
| `watch/site-x10` | 104, 54 | 14, 42 min |

`field-good/` had no false rollback in 184 trials. The recorded traces were not run.

### Restored tests

| Test | State |
|---|---|
| `ExperimentSchedulerTest` | A clear within 10 minutes, 50 cohorts in the holdout, the page before the rollback and the note after a failover are asserted |
| `WatchEscapesTest` | The doubled rate, the mild rise and the site's page have their former assertions. Each needed a fix of the product |
| `PreemptedProbeTest` | The first probe must be the fleet's. It still starts 10 minutes later, because younger cohorts are not spared |
| Set-ups that await a return | 10 minutes instead of an hour. A random return cannot meet the former 40 s |
| `RestartedHoldsTest` | Stays at x3. At x5, no anomaly is deferred |
| `WatchEvidenceTest`, `FrozenProbeTest`, `StaleProbeTest` | Already had their former limits |

## Fourth version

The third version missed three aims at 42,000 robots. There, pooled proofs took 1,400 to 4,400 s and 30 to 45 excess events, and they hold the median of both figures.
They had at most 96 cohorts and about five open returns, bet on x2.7, and scored a return only after up to an hour.

### A model of proofs

Trials cost 5 to 25 CPU seconds each, and 300 of them resolve only about 3%. So the planner's constants come from a stochastic search on a Monte Carlo model of one proof:
1 to 400 cohorts, log-normal rates and baseline errors, x3 to x10 added or multiplied, a washout of 62 s, and the logarithms of events and time as the objective.

| Cohorts; events per second in each | Third version: events; seconds | Economical pace | Urgent pace |
|---|---|---|---|
| 150; 0.0005 | 23; 970 | 16; 512 | 21; 373 |
| 84; 0.004 | 26; 469 | 18; 491 | 25; 269 |
| 14; 0.003 | 22; 1,698 | 19; 1,361 | 25; 848 |
| 7; 0.015 | 36; 1,412 | 26; 1,717 | 38; 803 |
| 1; 0.004 | 34; 14,834 | 28; 16,260 | |

The model promised 20% fewer events per proof at 2,000 robots, and so about 11% per trial. The trials showed 3%. It lacks debounced bursts, thinning and second proofs, which I did not separate.
A second search included needless probes. It widened the bounds once the returns point against harm, because short periods spent the switches without clearing.

### What each change gave

Each row includes those above it. At 42,000 robots, the rows have the 43 to 50 pooled trials of 120 (seed 600128237) that took over 100 s. The standard error of a geometric mean is about 4%, so only the first two steps are clear.

| 42,000 robots | Excess: median; geometric mean | Last revert: median; geometric mean |
|---|---|---|
| `9eedafde` (50 trials) | 101; 91 | 387; 507 s |
| Third version (50) | 61; 54 | 1,312; 1,008 s |
| Wald's bounds, bets on x5, 256 cohorts and rounds of 240 s (50) | 60; 56 | 591; 678 s |
| The rate rule in stage 2, with more budget for classes and later stages (50) | 52; 47 | 578; 566 s |
| The same row on the 43 trials of the next | 54; 53 | 622; 641 s |
| Stage 1's shares restored, wider bounds, no wait for the old model in narrow stages, reverted odds (43) | 54; 57 | 573; 603 s |

The rate rule gains most, because it keeps the evidence from before the withdrawal and adds that of the returns. The final constants lie between the last two rows, and were not run on these trials.

| 2,000 robots, seed 2000 | Trials | Excess: median; geometric mean | Cut | Last revert | Escapes; held |
|---|---|---|---|---|---|
| Third version | 184 | 45.8; 49.0 | 440 s | 9,050 s | 4; 3 |
| The new planner | 184 | 43.4; 47.4 | 511 s | 8,935 s | 4; 4 |
| More budget for classes, and 18 h more for a local verdict before 100% | 184 | 43.9; 47.7 | 511 s | 9,010 s | 5; 0 |
| Third version | 300 | 46.2; 47.6 | 386 s | 7,790 s | 5; 6 |
| All of the above, a probability by the square root of the rate, and reverted odds | 300 | 41.7; 44.5 | 400 s | 7,468 s | 6; 2 |

"Held" had counted quiet cohorts that an undecided probe left on the old model after 12 h, shortly before their proof would have ended.

The final gate, beside `9eedafde` on further seeds at 2,000 robots:

| Trials | `9eedafde` | Now | Ratio |
|---|---|---|---|
| 240 harms, seed 3000: median and mean excess | 102, 160 | 45, 64 | 0.44, 0.40 |
| Cut; last revert | 1,166; 10,280 s | 634; 9,651 s | 0.54; 0.94 |
| Escapes; held | 3; 1 | 5; 0 | |
| 24 good weeks, seed 9500: switches; old-model time | 27.3; 2.34% | 24.0; 2.16% | 0.88; 0.92 |

The four scenarios that the third version listed as worse had been samples of four from bimodal outcomes. With eight trials on each of two other seeds, none has a higher median excess than `9eedafde`, and none got a fix of its own.
The baselines with interference and with shocks are from `c44baec7`, which adds those conditions to the simulator. It equals `9eedafde` on all 16 trials of drawn harm that I compared.

### Faults

| Fault | Effect | Fix |
|---|---|---|
| A cohort that a direct rule rolled back kept log odds of 15 to 19 | Its site and classes were hidden until their own odds were higher: a cut after 91 s instead of 41 (`UnhiddenHarmTest`) | Every replica makes the odds relative to a rollback |
| The odds of a part cleared its pooled probe | The unexplained mean of `frequent-failures`: the debounce makes x3 look like x2, and one trial had 23,570 excess events in dozens of partial probes | A part must show harm in its returns: 3,447, and a mean of 802 instead of 3,318 in 8 trials |
| Draws depended on the coins of open periods | The test was not exact | Only ended periods count |
| After a first rollback, six events against 2.5 could roll back the fleet | Too wide a verdict | The returns need a log likelihood ratio of 2 |

### What failed

- **A higher prior for the classes of a rolled-back cohort.** It did nothing, which exposed the first fault. As a lasting prior, it rolled back a fleet for two harmed cohorts.
- **The economical pace at busy sites.** `GateRunnerTest`'s proof took over 20 minutes again. Cohorts with 3.5 excess events per washout now get the urgent pace, and it took 593 s.
- **30% of stage 1's budget for classes.** One of 60 tenfold rises then missed the 90 s of `GateTrialTest`.
- **More and shorter rounds** (0.2 events a second, 190 s). No gain in 42 trials.

### Escapes

The seven that I read were single cohorts of 3 to 9 robots. Three of the five that I traced had baselines from 15 events or fewer, against which the harm looked like about x2. Such a rise needs about 70 events, or two days.
Of the two at 42,000 robots, `9eedafde` caught one. The windows now test single cohorts for 48 h instead of 12, which caught the other. That costs 4% more switches and 14% more old-model time in the first two days.
One trial is no evidence of a lower rate, and the escapes at 2,000 robots did not fall.

### Size

`duplicates` finds no copied logic in `koru-gate`. No rule was deleted: the [ablations](#rules-that-the-one-experiment-does-not-match) of the third version were not repeated.

## Open

- `rare-metric` and `half-day-leak` [escape more often](../docs/gate-results.md#other-harm) than under `9eedafde`. The third version had 8 and 1 escapes on the same trials, against 8 and 2 now. I did not find out why.
- A square-root constant of 7.5e-4 instead of 5e-4 should shorten the median revert at 2,000 robots by about a tenth, for 1.5% more excess. That is an estimate, and it was not run on trials.
- A probe of one cohort delays the detection of its site's harm, which makes much of the tail at 2,000 robots.
- Mild harm with a helpful restart (`helpful-restart`) had 0.9 and 1.7 times the excess, in two samples of four.
- Until feature level 7 is committed, no probe waits for harm that outlasts a switch.
- Only the odds of open probes and deferred anomalies are saved, so a restart of all controllers resets the others.
- Returning a cleared proof's remaining wealth to the budget would shorten later proofs. It is exact only once the open periods have finished.

# Dense metrics that escaped or were slow

**Problem.** Invented scenarios on drawn fleets of 2,000 robots found four kinds of failure.

| Symptom | Cause | Change |
|---|---|---|
| All robots stopped working in the watch, and 1 of 8 trials had no alarm | Two cleared probes had started a backoff of hours. It discarded the alarm, and five minutes later the baseline was the idle fleet | `DenseProbeBudget` asks for a larger change, not a longer wait. A change without a probe is judged again after 40 minutes. The level detector also watches the fleet's working share |
| A mean with one value per robot-hour doubled, and 8 of 8 escaped | A period was scored only if the median cohort had 5 values, but unscored periods counted toward clearing | Every period is scored, and lasts up to an hour. Clearing needs events. The history tops a baseline up to 12 events. Rare completions are thinned, not divided |
| A latency tail x5 or a cycle time x1.3 in the watch took 5 to 18 hours | Under 20 sites, only x9 or x1.44 started a probe | The stage 1 limit suffices if three quarters of the sites share the change. Such a probe takes 48 cohorts instead of 100 |
| Throughput halved at one site took 8 hours | A site's demand halves several times a day | `DenseSwitchCheck` looks once, 15 minutes after a wide stage's switch |

## Results

Drawn fleets, 12 trials per row, each with its own fleet, on a seed that was not used for tuning (301). Both columns have the same
simulator and differ by commit 6ad43950. Times are the median and the worst trial until the revert. The changes were not measured one by one.

| Harm | Before | After |
|---|---|---|
| Rare mean x2 from the start | 12 escapes | None; 6.7 h, 16 h |
| Latency tail x5 in the watch | 10.6 h, 18 h | 147 s, 157 s |
| Cycle time x1.3 in the watch | 18 h, 19 h | 252 s, 353 s |
| All robots idle in the watch | 24 s, 38 min | 54 s, 7 min |
| Throughput halved in the watch, 200 robots | 3.2 h, 10.5 h | 288 s, 6.9 h |
| One site's throughput halved from 100% (10,000 even robots, 8 trials) | 7.6 h, 15 h | 23 min, 10 h |
| One cohort's (the same) | 13 h, 2 escapes | 10 h, 1 escape |

| Good model; no false rollback in either column | Switches per robot before | After |
|---|---|---|
| 12 metrics, 2,000 robots, 3 days of watch | 17.0 | 18.9 |
| The same, 2% slower, 1 day | 13.7 | 13.2 |
| 12 metrics, 300 robots, 7 days | 38.5 | 40.2 |
| Four rare metrics, 2,000 robots, 1 day | 20.9 | 15.2 |

The aim of no further switches was missed: a dip of the whole fleet's demand to 70% looks like harm, and now gets a probe. At 300 robots, pages
rose from 1.7 to 2.7 per rollout, and the cause was not examined. Nothing was measured above 10,000 robots. The idle escape did not recur on these seeds with either gate,
so only `DenseMetricsTest` shows that it is closed. On the tuning seed, 2 of 12 cycle time trials missed the fast detector, and the worst took 16 hours.

## What failed

Switches per robot are those of the first good row on the tuning seed, where the old gate had 18.5.

| Attempt | Result |
|---|---|
| A budget per metric, with the old test for gross changes | 25.0 switches. One large site's dip passed for a class, and correlated metrics each had a budget |
| Omit the worst site, require 5 Poisson deviations, and ignore a cleared change's aftermath | 19.6 |
| One budget per kind of metric | 19.2, before the deferred judgement and the switch check |
| Always add 10 events of history to a baseline | It also moved frequent metrics, enough to fail `FastPathAgreementTest`. A top-up leaves them alone. The first look there fails in 23% of trials with either gate, so that test's median is fragile |
| Defer a change only once the CUSUM is above its threshold | A unit test missed a halving after two large dips. The snapshot is now taken before the threshold |
| The switch check in narrow stages too | Its probe changed a later draw in `GateTrialTest`. In that trial a detector's probe began 13 s after the onset, ahead of the rate rule, and the rollback came at 121 s instead of 15 s. The check now skips narrow stages, but that race remains |
| A unit test for ignoring the working share in the 30 s after a switch | It passed without the change, and was removed. With a 10 s pause, trials went from 4 false rollbacks in 24 to none |

A model that is 2% slower was rolled back in 11 of 12 drawn fleets, and I first suspected these changes. The old gate did the same in 5 of 6. The simulator
never reset the lost work of cohorts that do not pick, so controls gained 25%. Earlier throughput delays on drawn fleets were too good for the same reason.

## The allowance for a pause

The looks allow 12 s without work after a switch. That allowance also lowered the limit of the certification: at the 15 s look, a
working share of 15% passed instead of 73%, and a passed metric was never probed at the timeout. The table has how many of 48 trials passed
both early stages, on `SimulatedFleet` with breaks of 3 minutes every 20, and seeds (from 9100) that were not used for tuning.

| Robots | Working share, pause | Before | After |
|---|---|---|---|
| 288 | x0.65, 10 s | 48 | 5 |
| 288 | x0.78, 10 s | 48 | 47 |
| 1,440 | x0.78, none | 35 | 9 |
| 1,440 | x0.78, 10 s | 35 | 2 |
| 288 and 1,440 | x1, 10 s | 48 | 48, in the same time |
| 1,440 | x0.92 (tolerated), 10 s | 48 | 48, with one probe |

Each change by itself, in passes of 24 tuning trials:

| Change | Row | Passes |
|---|---|---|
| Certify against the stated limit | 1,440, x0.78, no pause | 21 to 11 |
| At the timeout, measure the deviation without the allowance, and also probe fewer than 8 canaries | The same; 288, x0.65, no pause | 11 to 1; 24 to 3 |
| A probe of the working share skips 12 s after each switch | 1,440, x0.78, 10 s; 288, x0.65, no pause | 10 to 2; 3 to 4 |
| It also compares the raw shares, because later baselines contain the harm | 288, x0.65, no pause | 4 to 2 |

Three canaries of 12 robots cannot tell x0.78 from breaks, so that row remains.

Checking good models at 42,000 robots then showed an older fault. With a 10 s pause (`field-good/switch-pause.yaml`, two stages, seed 7403),
29 of 100 trials were rolled back, and those that I read were for *throughput* at the first look. Canaries had worked 2 s and controls 10 s, and a count
of 0 has the worst rank. The earlier check of that pause had missed it. Looks at other metrics now wait, for up to a minute, until the canaries have 80% of
the controls' work. That gave 0 of 100, and on new seeds 2, 1 and 0 of 100 with pauses of 10, 4 and 3 s. Median delays for throughput x0.5 and x0.8, cycle time and latency
stayed at 22, 63, 35 and 63 s (12 trials each).

Of those two trials, one was a look at silence. In the other, a probe switched the canaries again, and the look at the working share counted both
pauses. That look now ends once a canary is probed, which leaves 1 of 100 on that seed; no unit test covers it. All figures above predate this last change, and both tables predate the wait.

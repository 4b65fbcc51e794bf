# Gate: shortening the delay

## Problem

The first production gate (commit 29f2612, the preliminary gate study's rules) needs about 15 nats for a fleet x10 alarm. A
single test with a known scope and onset would need 4.6. The rest pays for splitting the error budget, and for an allowance
of two events against local bursts.

[gate-site-pool.md](gate-site-pool.md) continues this entry, and changed several of its constants.

## Method

Each row changes one thing in the gate of commit 3526665. Cells are the median / p95 delay in seconds: stage 1, 1 takeover
per robot-hour, default nuisance, 600 trials on two tuning fleets, the same seeds in every row. Variants were scratch builds with
a changed constant or a few changed lines. They are tuning results; the reported figures use other seeds.

| Variant | Fleet x10 | Fleet x3 | Task x10 | Cohort x10 |
|---|---|---|---|---|
| **Chosen** | 8 / 17 | 76 / 171 | 43 / 110 | 532 / 1942 |
| Canaries drawn uniformly | 11 / 25 | 113 / 270 | 58 / 165 | 857 / 3449 |
| Allowance of two events, instead of saturation and calibrated bursts | 11 / 21 | 93 / 192 | 59 / 132 | 614 / 1972 |
| No saturation and no pooled allowance (unsafe) | 8 / 17 | 72 / 165 | 40 / 99 | 532 / 1942 |
| The study's six equal pooled bets, instead of four weighted ones | 9 / 17 | 81 / 174 | 47 / 113 | 532 / 1942 |
| The study's budget split over stages and scopes | 8 / 17 | 77 / 174 | 44 / 111 | 623 / 2186 |
| Alarm on the sum of all pooled tests' wealth | 8 / 17 | 76 / 171 | 43 / 110 | 532 / 1942 |
| History instead of controls (unsafe) | 5 / 12 | 48 / 135 | 24 / 76 | 529 / 1942 |
| All robots of a cohort have one rate (a proxy for per-robot baselines) | 8 / 17 | 72 / 162 | 42 / 108 | 491 / 1730 |
| Error budget 1% instead of 0.5% | 8 / 16 | 69 / 159 | 39 / 98 | 479 / 1762 |

## Kept

- **Canaries for information** is the largest gain. The sampling weight is the cube of the takeover rate per robot, capped at
  twice the mean. Cohort size is left out, because larger canaries would only buy speed with exposure. The test needs about
  as many events as before, so this shortens the time but not the number of harmful events, and it depends on harm being
  multiplicative. Without it, the fleet x3 and cohort x10 targets (95 s, 600 s) are missed. The study forbade choosing by rate because of
  regression to the mean. That bias is the exponent times the baseline's variance, so the exponent shrinks to keep it
  under 6%.
- **Saturation instead of an allowance** is the form that "count distinct affected robots across sites" took. A cohort leaves
  the pooled tests while its own CUSUM is above 3.7 nats (5.0 for classes). Fleet-wide harm hits a different cohort with nearly every
  event and loses almost nothing. With cohort shocks, stage 1 had 15 false alarms in 1,000 trials without it and 3 with it.
- **Four weighted bets** gain 6% to 10%.
- **More budget for stage 1 and for cohort tests** (71% and 45%, from 50% and 30%) gains 15% for one cohort. Later stages have ten times
  the events, so they hardly notice.
- **An onset prior with mass in the first minutes.** Fleet x10 that starts 30 s into the stage takes 12 s instead of 14 s. At 0 s
  (8 s) and at 2 h (20 s) nothing changes. 400 trials each.
- **Closing ticks early** went to its limit in the first version; see [gate-test-design.md](gate-test-design.md).

## Rejected

- **History instead of weak controls.** A Poisson test against the baseline, times a site factor estimated from the controls' last 10 minutes,
  is about 1.6 times faster. It rolled back 31 of 1,000 good models in stage 1, and 991 of 1,000 under a fleet-wide surge. The
  conditional test had 1 in each. The estimate lags every site shock, and a class with six sites notices.
- **Sharing the budget between scopes** by summing wealth is valid and gains nothing: one test has nearly all the wealth at the alarm.
- **Per-robot baselines** (commit 9ce039d) weigh each at-risk robot by its own rate, learned over 20 h. Task x3 took 276 s instead of 281 s,
  and cohort x10 570 s instead of 593 s (100 paired trials), for 1.4 times the run time. Harm that multiplies every rate makes the identity of the
  robot uninformative, so only the sum of the at-risk rates improves. A fleet with no differences between robots, which is the error that they would remove, gains 0% to 8%.
  The plan would grow from one row per cohort to one per robot.
- **A combined metric** (commit 7c7f40c) multiplies the fleet's four likelihood ratios, with an extra budget of half the takeover test's.
  With all four metrics at x3 it took 18 s instead of 41 s, and with takeovers alone 53 s instead of 55 s (100 paired trials). Its false
  rollback rate was not measured, because the fleet model's metrics are nearly independent. That gain needs independent metrics that are harmed
  together. On real robots one incident tends to cause several metrics at once, which the product would count twice, and no calibration measures that.

## Time to advance

Good model, 200 trials, median minutes to the 100% decision, at commit b3f20dc. The first gate took about 102 (60 + 24 + 18).

| Variant | Total | Stages |
|---|---|---|
| **Chosen** | 78.5 | 44.5, 19, 11 |
| Class tests at a level of 1% instead of 2.5% | 94.5 | 58.5, 20.5, 10.5 |
| Holdback drawn uniformly instead of by size | 80.5 | 44, 17.5, 14.5 |
| Any lost cohort holds, instead of 0.2% of them | 80 | 44.5, 19, 14.5 |

Bets scaled to the limit were expected to save a fifth of stage 1, and saved almost nothing. The stage waits for the slowest of 28 class tests.
So most of the gain is a real loosening: a task at x2, which is its limit, passed stage 1 in 5 of 400 trials. The
fleet test is not the slowest, so its level went the other way, from 1% to 0.3%. Fleet x1.5 passed 2 of 300 trials before and 1 of 2,000 after.

## Scoring cost in a storm

Scoring an event visits every cohort of its site. With 1,020,000 robots at 400 sites and an event in every summary, one second of summaries took 25 s
of CPU, against 0.4 s at the normal rate. Sampling at 32 events per second, site and metric brought that to 2.9 s. Taking the first 32 of each
second would be simpler, but arrival order can depend on the cohort, which would bias the test.

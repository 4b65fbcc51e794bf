# Gate: calibration from history

## Problem

The preliminary gate study's constants fit one assumed fleet. On harsher ones it rolled back 1.1% to 26% of good models in stage 1, and each
repair was a manual change of a constant. Nobody will tune those for a real fleet.

## Options

Replaying the raw history through whole A/A rollouts is the direct approach. It was not built: a week is 40 million events at 42,000 robots, one
replay takes about a minute of CPU, and a tail probability of 0.5% needs hundreds. Instead, the partitions keep a few A/A statistics per cohort
and day as the events arrive. The history of 2,500 cohorts is 1.7 MB, and a plan takes 0.4 s.

Three things break the test, and each has its own statistic.

| Cause | Statistic | Default fleet | Harsher fleet |
|---|---|---|---|
| Drift | Variance of daily cohort and class residuals beyond Poisson noise | 0.127, 0.064 | 0.223 with twice the cohort drift; 0.130 with twice the class drift |
| One large burst | Tail of the daily CUSUM peaks of each cohort against its site; start and scale for the x8 bet | 12.4, 1.7 nats | 26.0, 4.1 with wide aisles; 26.5, 9.3 with cohort shocks |
| Many small bursts | Excess pairs of close events, giving a dispersion | 1.04 | 1.35 with frequent aisles at rate 0.1 |

## What failed

All counts are false rollbacks on tuning seeds.

- **Saturation alone does not protect pooled tests.** The guess was that bounding each cohort's share made calibrating them unnecessary. With frequent
  aisles, stage 1 still had 18 alarms in 600 trials, 16 of them pooled; wide aisles had 6 and one day of history had 5. Small bursts in several cohorts
  add up. Dividing the scores by the dispersion, together with a budget of 0.5% instead of 0.8%, gave 1, 1 and 0.
- **One burst threshold for a whole stage** made one cohort at x10 take 729 s, and had no guarantee beyond its assumed 6 hours. Spending the level
  over time makes the threshold lowest at the start of the stage. With the new budget split, that gave 633 s.
- **The quarantine leaked.** A robot at 50 times its rate is nearly always resting, and events during a rest did not count toward the quarantine. It often
  held fewer than the 3 slots needed, and doubled its cohort's counted rate for hours. With the budget raised to 2.5% to get more alarms, in 1,000 trials of stage 1:

  | Quarantine | Default fleet | Ten times the faulty robots | Tail scale of the x3 bet there |
  |---|---|---|---|
  | 3 of the last n incidents | 8 | 14 | 7.9 |
  | 2 of n/2 | 14 | 12 | 14.5 |
  | 3 of 1.5n | 6 | 8 | 2.9 |
  | 3 of n, counting events 30 s apart during a rest | 5 | 8 | 5.8 |
  | **4 of 2n, counting those too** | 4 | 8 | 1.8 |

  The alarm counts are too small to rank the last three. The calibrated tail can: with the last rule it equals the default fleet's.
  A stage held for 72 h went from 4 alarms in 400 trials to 1 in 1,200.
- **Fifty robots cannot measure their own drift.** With a floor of 0.10 they had 19 alarms in 2,000 rollouts. A floor of 0.165 for fleets with under 200
  cohort-days, with a wider fleet margin for few cohorts, gave 9 in 4,000.
- **A fixed share of class drift in the fleet test** is wrong for a rollout that targets one task, where little of it cancels. The share now comes from the
  class mix of the canaries and their controls.
- **Pick attempts were trusted.** One control robot that reported 100,000 attempts a second rolled back a good model. Each robot is now limited relative to the
  rest of its cohort.

## The price

A noisier fleet gets holds instead of false rollbacks. With twice the cohort drift, 39 of 200 good rollouts were not promoted automatically. With twice the class
drift almost none passes stage 2, because a class's own drift is then as large as the limit of 1.5 allows. Such a fleet needs wider limits or a manual advance.
Imported daily totals cannot show bursts, so a new installation runs on defaults until it has observed 500 cohort-days.
With no history at all and `allow_unwatched`, fleet x10 still takes 14 s, and all 300 good trials held. With one hour of history it takes 10 s, and 1 of 300 was rolled back.

## Estimating the false rollback rate in the plan

Counting alarms in replayed splits cannot resolve 0.3% from seven days. The plan instead draws the baseline error of random canaries from each
left-out day, and averages each test's Chernoff bound at those errors. That takes 0.2 to 0.7 s for 2,500 cohorts. At a budget of 0.5% it gave 0.74% for the standard fleet,
where trials gave 0.30%. It adds up bets and scopes that alarm together, and knows nothing of changes within a day at single sites. So it detects a history whose
tails the margins do not cover, but does not rank fleets that they do cover. The cohort burst term is the fitted tail's own level, which is no independent check.

The delay estimates were about 1.4 times too long until they modelled the site pool. The first warning about tight limits, at 2.75 standard deviations of drift,
appeared in half of the standard plans, of which 0.5% hold. It now appears at 1.9, and recommends limits for 3.

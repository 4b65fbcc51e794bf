# Gate: pooling the controls of steady sites

## Problem

The best tuned peer was only about 1.2 times slower than the gate at equal false rollback rates, and twice as fast on fleet-wide harm. A
canary has about 18% of its site's events. At that share a x10 effect yields 9.0 nats per expected event, against 14.0 with a known
rate; for x2 it is 0.30 against 0.39. A x2 effect in one cohort was missed in most trials.

## The earlier trials were optimistic

Trials started with an empty monitor. With a warm-up of 2 h, fleet x10 took 10 s instead of 8 s, and the geometric mean of the nine delay
scenarios was 556 s instead of 497 s. The main cause was the quarantine: a healthy robot has four of its cohort's last 2n incidents 14% of the time.

## Options for the reference

Geometric mean of the six fleet and task medians, 200 tuning trials each.

| Option | Delay | False rollbacks when the change comes in the first second of stage 1 |
|---|---|---|
| Own site's controls | 157 s | Cancels exactly |
| Poisson test against each site's level of the last hour, no guard | 112 s | Not run; see the fleet surge in [gate-delay.md](gate-delay.md) |
| The same, falling back while a CUSUM test of the site or the partition suspects an increase (commit 8ade09b) | 132 s | x3 surge: 7 of 1,000. **Takeovers x1.4: 68 of 1,000** (budget 1%, a partition of 25 sites) |
| **Conditioning on all steady sites of the partition** | See below | x3 surge: 5 of 2,000. Takeovers x1.4: 5 of 2,000 (budget 0.5%) |

Wrong guess: a large surge would be the hard case for the guard. It trips within a few events. A small rise is found only after
the canaries have gathered an alarm's worth of evidence. Conditioning needs no partition guard, and with one site it is the old test.

The forecast was also tried in cohort tests: x10 took 423 s instead of 571 s, x3 and x2 gained 4% and 11%, and cohort alarms on good
models doubled (43 against 21). Their burst calibration is conditional on the site, so they stay that way.

## What each change gains

Each row is one change, against the configuration of its time, on tuning seeds (100 to 200 trials per scenario).

| Change | Scenarios | Before | After |
|---|---|---|---|
| Quarantine at six incidents instead of four | Fleet and task | 132 s | 115 s |
| Pooled margins x0.6 (0.7 was kept, the exact normal quantile in place of a Chernoff bound) | Fleet and task | 115 s | 110 s |
| More weight on the x2 bet | Fleet and task | 115 s | 112 s |
| No saturation (rejected) | Fleet and task | 115 s | 112 s |
| Three times the budget (rejected) | Fleet and task | 115 s | 103 s |
| A level window of 2 h instead of 1 h (rejected) | Fleet and task | 100 s | 103 s |
| A site leaves the pool at 3.5 nats instead of 5, for safety | Fleet and task | 82 s | 83 s |
| Cohort margins x0.75, and class drift no longer counted twice | Cohort | 7,443 s | 5,098 s |
| Cohort margins x0.55 instead of x0.7 (rejected: drift alone would alarm in about 0.5% of long stages, by calculation) | Cohort | 3,761 s | 3,296 s |
| At most three resting robots instead of five (rejected) | Cohort | 5,098 s | 5,022 s |
| Rest proportional to the inverse square root of the rate (rejected) | Cohort | 3,761 s | 3,824 s |

Not measured by themselves: the pool against the forecast, the lower weight of shocks in the level, and the shift of the budget toward takeovers
(50% to 70%), stage 1 (71% to 88%) and an immediate onset (40% to 65%). That shift favors the very case that the peer comparison measures.

False alarms were tuned with all four metrics at a raised level, to get more of them per trial:

- With ten times the faulty robots, cohort tests alarmed 1.9 times as often as in the standard fleet (39 against 21). One faulty robot displaced the
  incidents that held another in quarantine. A quarantined robot now replaces its own oldest incident; the counts became 14 and 14.
- With cohort shocks, takeovers had 21 cohort alarms and the three other metrics 8 together. Canaries are chosen for a high takeover rate, and a
  shock gives them larger excursions than the average cohort that the tail was fitted to. With separate tails above and below the fleet's rate: 2 and 5.

## The budget

The gate was first frozen at a budget of 0.5% (commit 72a4d5d). On fresh seeds it was twice as fast as the best peer, but three harsher
scenarios had 95% bounds above 1%: `long-stage` 16 of 2,000, `takeover-shocks` 36 of 4,000 and `class-drift-x2` 10 of 1,500. Tuning had shown
4 of 1,500 for the second, in shorter stages, and its run of the first had timed out. `takeover-shocks`, `cohort-shocks` and `regional-night` got their second
2,000 trials because the first left a bound above 1%. Cohort tests raised over half of the alarms of the three failures
with a fifth of the budget. So the budget became 0.3%, with 13% for cohort tests (commit 2be5b1c), which costs 10% in delay and the factor of two.

## Other weak spots

- A x10 cohort is still promoted in 12 of 1,000 trials. Only 4 of the 16 that passed stage 1 were caught later, because later stages
  are short and have fewer controls.
- A silent cohort still takes 10.5 minutes. Access point outages of up to 5 minutes look the same, the stage holds meanwhile, and the robots revert by themselves after 120 s.
- The storm cost per event was compared in 15 alternating runs on a loaded machine: medians of 833 ns before and 927 ns after with events on all robots,
  and 885 ns and 899 ns on canaries only. Runs ranged from 366 to 1,627 ns, so no difference is resolved.

## Cost of a trial

Calibration now runs once per history instead of once per trial. The rest of the profile is flat: filters and scoring take 33%, totals 29% and the fleet model 12%.
The warm-up and the pool's sites cost more than that saved, and a standard trial now takes about 3.4 CPU-seconds instead of 1.9.
To fit the compute, stage timeouts of the good scenarios fell from 24 h to between 1 h and 4 h, `fleet-surge` ends after stage 1, and `cohort-shocks-rate-6` after stage 3.
Their rates are therefore not comparable with earlier ones. The compute still ran out before all tables were measured at the final budget.

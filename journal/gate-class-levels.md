# Gate: class levels and a shorter debounce

## Problem

With the [site pool](gate-site-pool.md), the best peer took 1.86 times as long as the gate, and one small cohort at x10 took 10.6 minutes.
More error budget met both targets but broke the 1% bound. For fleet x3, the threshold divided by the growth of an ideal test is about 39 s, against
51 s measured, so little was left there. Tasks and cohorts lost much more, to margins for drift and to the minimum excursion for bursts.

## What each change gains

Geometric mean of all delays in the nine scenarios, 128 trials each on one tuning fleet, at a budget of 0.3%.

| Variant | All | Fleet x3 | Task x2 | Cohort x10 | Cohort x2 |
|---|---|---|---|---|---|
| Before | 341 s | 51 s | 1,100 s | 751 s | 34,300 s |
| Events of other metrics extend a rest | 338 s | 51 s | 1,173 s | 608 s | 34,700 s |
| Also a first rest of 0.015 expected events instead of 0.05 | 317 s | 48 s | 1,043 s | 611 s | 33,600 s |
| Also class levels, and extensions in cohorts with few working robots | 276 s | 47 s | 841 s | 474 s | 23,700 s |

**Debounce.** One rest length served two purposes. Repeats need 15 s, but a blocked aisle needs minutes, and every second of rest discards
exposure. The first event still always counts, so a model that only turns more stuck events into takeovers remains visible. Extension by other
metrics helps only if local problems cause several metrics, which the fleet model assumes. `takeover-aisles` and `takeover-faults` drop that
assumption, and had 1 and 2 false rollbacks in 1,000 tuning trials of stage 1.

A laxer quarantine (seven or eight incidents) counted 2% to 3% more events, but made the burst tails heavier, and was rejected.
Without any limit on resting robots, five tests at high rates failed, because a x10 effect keeps every robot resting.

**Class levels.** In stage 1, 99% of a task's cohorts are controls, so its drift can be measured instead of tolerated.

| Good model | Without levels | With levels |
|---|---|---|
| One task doubles on both arms as stage 1 starts (`task-shift`) | 77 of 100 rolled back, the rest held | 1 of 100 rolled back |
| Twice the class drift | 99% held | 48 of 48 promoted |

Levels from the hours before the rollout would be simpler, but rely on the simulator's habit of keeping the drift fixed from the warm-up on.
The first version let a storm on a few controls move a level to 0.36. A leaky bucket per control now excludes such a site.

**A cohort keeps its first budget.** Stage 2 gave each cohort 150 times less budget than stage 1, which raised its minimum excursion.
That was the suspected reason why a x10 cohort that passed stage 1 was usually promoted. The change was not measured by itself.
With all changes, 12 of the 18 such cohorts in 1,000 trials were caught later, against 4 of 16 before.

## What long stages showed

The budget went down to 0.25%, and commit e92de3c was measured on new seeds: a ratio of 2.34, and 3 false rollbacks in 2,000 standard trials.
But stage 1 held for 24 h had 11 in 2,000, and for 72 h, 8 in 1,000. The events before nine alarms in 800 tuning trials showed three causes.

| Alarms | Cause | Change |
|---|---|---|
| 2 | Several lasting problems filled the limit on resting robots. The rest that ended first was the newest, so its repeats counted | End the rest with the oldest event |
| 2 | Drift in a large cohort, after 12 and 18 hours | Add the levels' own error to the variance, and scale margins by 0.8 instead of 0.7 |
| 5 | Pooled tests, with no single cause | None |

A scale of 0.9 alone left the count at nine. Together the changes (commit 9a3e4a1) cost 3.5% in delay, nearly all of it in cohort x2 and x3.
The delay trials, `standard` and the first 1,000 trials of `long-stage` then ran again with the seeds of that first measurement.

## A silent cohort that passes stage 1

This happened in 3 of 3,000 tuning trials. A cohort is not lost if its whole site fails before the first check, which trials make after 30 s.
In one trial, nearly all of its robots were already disconnected when the stage began. Real robots could not have received the candidate then.
